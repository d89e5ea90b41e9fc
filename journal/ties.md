# Ties: what the return cannot know, and says so

## The problem

Several fixes to the return of local files were undone because each broke another case. Those cases came in pairs that leave the same traces on both nodes, and that both demanded status 0 with opposite results.
A few lines made `home/restaged-in-place` pass, for example, and the same lines made a used task come back in `home/touch-after-removal`.

## The rule

If two histories leave the same traces and need different results, ferry keeps both versions and does not exit 0. A false 125 of that kind is [a limit](../docs/limits.md#what-the-return-of-local-files-cannot-know), and no bug.

## Four proofs

The first rests on trying each mechanism that an ordinary user has, on Linux 7.3, and is no formal proof. The trials are a model's.
A second reader (a model) has checked the four arguments against each row of the limits, without repeating the trials. They hold, but one row had also excused [removal times that ferry dropped](#a-removal-and-a-write-of-the-same-contents-at-home).

### Nobody can tell who wrote

A prolog's copy over the job's output and a bystander's new version are the same bytes and times, written by the same user. Root's removal of a file from a store and a rank's removal are the same change to a directory.

| Mechanism | Why it does not say who wrote |
|---|---|
| inotify, leases | They name no process |
| fanotify | An ordinary user gets pid 0, and may not mark a mount |
| seccomp's notification | It sees every call of the ranks, but 9 of 50,000 calls of `open` failed with `EINTR` |
| An overlay on the real directory | It sees only the ranks, but hid a stop file from them |
| Landlock | It only denies |

After a reboot no process of ferry's has been there to watch at all.

### A drained node has no duty

A drain's exit 0 promises that the node may lose power. So nothing that a moved rank does may depend on that node, and the rank cannot see what is written there later. A file that both sides then use has two versions.

### A first node cannot know which files will become outdated

The node may be cut off from the commit on, and the group may change any file afterwards. To show no outdated file, it would have to hide every file that has travelled, those of the script and of other jobs too. A disk that has turned read-only can hide none.
So a program at home can read an outdated file, until [an early copy](early-copies.md) reaches it. A program that decides by such a file to do nothing, as `cp -u` does, leaves no trace at all.

### Two nodes share one path

On a node that has taken another's ranks or files, one path stands for two nodes. A file that somebody puts there may be meant for either, and nothing in it says for which.

## A removal, and a write of the same contents at home

The rank removes a file, and the first node's file gets its old contents again. If the write came first, the file must go. If it came second, it is new input, or else a `touch` or a prolog's copy, which would not have revived the file.

| Option | Result |
|---|---|
| Remove it, as before | Restaged input was lost with status 0, in four cases |
| Keep it, with status 0 (c2091068) | Used tasks were done again with status 0, in three cases |
| Keep it if it is newer than the copy's directory | It passes all seven, but only by their luck. The directory's time bounds the removal from above, so a rank that writes one more file there loses the restaged input again. `home/restaged-in-place` now has that step |
| Always keep it, with 125 | It is never wrong in silence. But the three cases whose write comes two seconds before the removal get a false 125 |
| **Note the time of each removal; remove the file if the write is known to be earlier, and otherwise keep it with 125** | Chosen |

The store's watcher has an inotify watch on each directory that came from home, up to 512. It reads the events once a second, so they wake nobody, and notes the time of its previous look, which is a lower bound.
A missing time only makes the return loud. That is so for a removal that is noted after a further move has sent its first pass, after an overflow of the queue, and on a full disk. The two nodes' clocks are compared when the files go home.

At first the times stayed behind in a further move, and that was called a limit. It was none, since the traces were only alike because ferry had dropped one.
A script that ran `chmod -R a+rX` or `cp -al` at home, a rank that later removed its input, and a second drain gave 125, where 14f9e0fc gave 0. The times now follow the file "baseline" to the next store (`home/removal-before-further-move`).
The receiver reads its clock before it asks for the sender's, so a delay makes a removal look earlier, which is the loud side (`home/restaged-after-further-move`). A store without removals costs no round trip.

`cp -p` into the old file leaves only a new time of change, so that counts as a write too, unless new rights or a hard link explain it.
A `chown` to the same owner leaves that trace as well. `returns/no-room-after-chown` made one some milliseconds before the removal, which is the pair of `home/restaged-with-its-times`, and now waits two seconds as its kin do.
A file that another ferry job has restored on a wiped disk is no write, and that job leaves a note of it.
A new inode under the job's own agent stays with status 0, as any file does that the script has changed, since no prolog has run and no disk was restored.

## Output that is overwritten after a reboot

A file that the job had made, and that had a later version in the same inode on a node with a new agent, was taken for a bystander's. The job's version went to `removed.ferry-ID`, with status 0, and the next run read the prolog's restart file.
That exception is deleted. `returns/new-output-staged-over` and `returns/bystanders-file-and-a-reboot` are the pair, and both now give 125.

This is also why `tests/promises/run --seed 1 homecoming` ends with 125, and so counts as broken, where 14f9e0fc gives 0. A drained node comes back with an empty disk, and a neighbour begins its log anew there.
The group has carried the first log, which was written during the job. A prolog's file in place of lost output would leave the same traces. The checker does not allow for that tie yet.

## A cleaner that takes a decoy

Whether the cleaner has also taken a file [cannot be told](bugs/decoy-outlives-its-file.md). The job still ends with 125, and its first node is left alone, since four cases need its input under the old name.
`ferry recover` then delivers the store as one that has lost files: it applies the changes, sets each missing file aside at home, and exits 1. So no outdated file keeps a name, which is what the earlier attempt with additions alone got wrong.

## What the rule costs

Seeds 0 to 11 of `returns/generated` have 600 sequences. On 14f9e0fc 487 were equal to plain shells, and ferry named 57 with a failing status. With this rule 484 are equal, and it names 60.
In each of the three, the script had overwritten a file of the job's on a node with a new agent. No version is lost before or after, and the same 8 sequences leave a wrong tree.

A second reader (a model) has traced the eight. All are an ordinary user's. With the fix below, 62 are named and 6 are wrong.

| Seed and sequence | Cause | State |
|---|---|---|
| 1 s045, 3 s017, 3 s036, 5 s030 | The rank links its copy of a colleague's read-only file, which the kernel forbids at home. In the two of seed 3 it also writes that copy | [A limit](bugs/copy-of-colleagues-file-is-own.md), and the known issue of the next row |
| 7 s046 | The rank writes such a copy, and copies what it wrote to another file | [A known issue](bugs/copy-of-colleagues-file-is-own.md) |
| 5 s016, 11 s011 | The rank renames or links a file into a directory that the script renames. The old name was made again in silence, also for root, since only a file with new contents was checked for that | Fixed: it is the tie that a new file there gives (`home/renamed-into-renamed-directory`). That alone changed neither sequence, since each needs a second plan, which forgot the first one's renames (`home/renamed-directory-and-second-plan`) |
| 11 s045 | The rank renames a colleague's file into a directory that the script removes. The file outlasts the removal, as promised. The judge misses that, since the rank's copy has another owner than the real file | No bug of ferry's; root's equal tree passes |
