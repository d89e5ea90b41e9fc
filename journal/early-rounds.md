# Early copies: rounds, lineage and room

## The problem

[Early copies](early-copies.md) cured one old read, and independent testers (models) then found about fifteen faults in them. A kept checkpoint was overwritten, a mapped file arrived torn behind its marker, a directory came in parts, and copies ended jobs by taking their memory, quota or link.
Of 1,480 random histories of a model and its script, 19 left another tree than a plain directory.

The faults had three roots. Each file went by itself, so the first node showed states that the group never had. A copy did not know which of the group's files it was. And a copy took room once and never gave it back.

## Options

Only the last was built. The others fell on reading, so they have no numbers.

| Option | Verdict |
|---|---|
| Remove early copies | It is the smallest design, but a script would save the checkpoint from before the drain for the whole job |
| Send no contents, and set each outdated file aside at home | No read would be wrong. But the script's `cp` would fail, which ends a script under `set -e`, and a script that waits for `done` would wait until the job's end. If the store were lost, the last checkpoint would have a strange name |
| Mend each fault where it showed | The rules for order, directories and removals would have stayed three, and each has to know what the others have left out |
| **Make a round the unit: one look, staged whole, named in order, removals last** | Chosen. [The manual](../docs/reference/early-copies.md) has the rules |

## A file that does not rest

A marker in a look may speak for a version that the look has just missed, because the ranks are already writing the next. So the round waits if the first node has an old version of that file.

To wait for ever would let one status file that is rewritten ten times a second end all copies. To hold back only small files would part a checkpoint from its small header. So the wait ends after five seconds, and ferry names the file.
For the same reason a whole root now waits while a large file has its pause. That pause was a minute for each GiB, and is now at most twenty times the transfer's own time.

Whether a file has a writer comes from `/proc`, as in a move. A lease would be cheaper, but fails a rank's `open` with `O_NONBLOCK`. That search also finds the ranks' exclusive locks, since a reading of `/proc/locks` stalls every lock on the node. It is skipped while only open logs grow, and takes 5% of a core at most.

## Which file a copy is

A file that has left is known by its inode on the first node, through any move. A file that the group has made has only its inode in the store, and each move gives it another. Three ways were weighed.

| Way | Verdict |
|---|---|
| Never write in place over a copy | `tail -f` would miss a log's last lines, and a link of the script's would miss a write that it shows without ferry |
| Carry an identity for new files in the store | It changes the stores' format and every pass of a move |
| **Know the file again by the time of modification with which it arrived** | Chosen. The list has the time that the last round saw. If the file changed between that round and the move, it counts as another file, which is the safe error |

## Room

Without ferry, the script's node has the group's files too, so there a copy takes nothing from the script. It does take from ranks that work on that node in a store, and from the memory of ranks that may arrive.

No poll is quick enough for a rank that fills a disk in a second. So the margin is wide: 16 times what the copies add, and they go at 8 times. A hard link into the store would take no room, but the script's writes would then reach the ranks' files, and every count of links would be wrong.
To send no copy to a node with ranks was rejected, since a group that has come back after a reboot is the usual end of a patch.

The trial by which the return measures a quota takes the room for a moment, and could fail the script's own write. So rounds ask `quotactl_fd`, which btrfs does not answer.

## A store that has lost writes

| Way | Verdict |
|---|---|
| Sync each file in the store before its copy | It stalls the ranks' own writes on the journal, and a later unsynced rewrite would still empty the whole copy |
| Keep all outdated copies after the holder's reboot | A boot id is not in the store, and a disk can lose writes without one |
| **Keep them if the store's agent has died and the store shows a sign** | Chosen |

The first sign was a file with an older time of modification than its copy. A mere kill then left spare versions in up to 16 of 60 histories, since `mv old restart` gives the same. The time of change has no such case.
A new file that the disk has cut short, of which there is no copy, shows no sign.

## Random histories

`files/histories` runs the testers' histories. Its script now waits for a marker, and no longer for three quiet seconds.

The seeds 100 to 135 ran with `COUNT=60 ROUNDS=3`, which gives 2,160 histories. Odd seeds had directories, and a third had further moves. Twelve seeds had no fault. The others had a loss of the first node's power during the job, after a kill, or within the return.
Every job ended with 0, and 4 histories left another tree than a plain directory. In each, a link of the script's missed a later write, as described below.

The script's work is always noted before the power is cut. So no history tries the five seconds in which it is not.

They showed three more faults, which are mended: the false sign above, a directory from before the drain that a new agent brought back after the script had packed it, and a 125 for such a directory that the script had moved aside before the model made the next.

## What is left

The link, the two kinds of removal and the cleaner have since been taken up: see [the removals](early-removals.md), [the link](bugs/link-misses-later-write.md) and [the cleaner](bugs/cleaner-takes-new-output.md).

- **A link of the script's misses a rewrite in place** or an append, if the group renames or removes that file before the return. The link keeps the version that the script had saved. To rewrite during the job would show readers half a file.
- **The removal of a file that has left does not go ahead.** So `cp -u` at home still skips it, and the return then removes it. The list could hold such a removal. But the original would then be gone while its successor may exist only in the store, and the return's ties, the traces of kept copies and the heirs all read that original.
- **Nothing goes the other way.** A moved rank does not see the script's later writes.
- **A drain onto a first node does not count the copies as free room.** They take a quarter of the disk at most.
- **A script that moves its output away frees no room in the store.** [The attempt](bugs/offloaded-output-fills-disks.md) lost data.
- **A marker from before the move stays** when the ranks remove it, beside the copies of later files. That is the removal of a file that has left.
- **A cleaner that takes only new output from the store** looks like the rank's own removal (`core/cleaner-takes-new-output`). Decoys for new files would show it. But a decoy that is given up stays on the disk, so a model that rotates its output would leave one for each file, and the list of decoys has no lock. That was not built.
