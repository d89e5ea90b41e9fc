# Early copies: a script must not save an old checkpoint

[A later entry](early-rounds.md) has the rounds that have replaced the order and the room described here.

## The problem

A drained first node kept its files as they were until the job ended. A script that copied the checkpoint every hour therefore saved the one from before the drain, with no error, for as long as the job ran (`home/script-saves-checkpoint`).
The journal had called that inherent, since [a first node cannot know which files will become outdated](ties.md#a-first-node-cannot-know-which-files-will-become-outdated). That proof holds only for a node that nothing reaches.

## Options

Only the last was built. The others fell on reading, so they have no numbers.

| Option | Verdict |
|---|---|
| Set each outdated file aside at home as soon as the group changes it | The backup would fail in place of being wrong, and `tail -f` would lose its log. It needs the same messages and the same list as a copy |
| Run the whole return again and again | A return reads every changed file, opens up modes, and reports ties. All of that needs ranks that have ended |
| Keep the version that left beside each copy, and undo all copies before the return | The return would stay as it is. But it needs room for three versions, truncates a log under its reader, and a rename changes the time by which a restaged file is known |
| Hold a lease on each file at home, and fetch the file when somebody opens it | It would close the delay. But it takes a descriptor for each file, which keeps a drained node's disk from being unmounted. A name that is new has no file to hold a lease on, and the reader would get the old inode, which then could not be replaced at once |
| **Send finished files ahead, and list them on the first node's disk** | Chosen. [The manual](../docs/reference/early-copies.md) has the rules |

## How the return stays the same

A copy never decides anything. It takes a name only if that is free, or has the untouched version that left or an earlier copy. In every other case the file waits, and the return judges it as before.

The return meets two kinds of copy. One that equals the group's last version looks like the work of a return that was cut short, which the plan could already finish. An outdated one is put in the place of the version that left, so the plan sees a file that only the group has changed.
To treat both kinds in the second way was rejected: the plan would then not note the file as the job's output, and another node's files could take its name.

The list has the next version before the rename and the present one after it, and both are synced. So after a loss of power the node's file is one of the two, or an append that was cut short. That is set aside like a rewrite that was cut short.

A group that makes a file and removes it again has changed nothing, so no return would have come to remove the copy. The store's ledger therefore gets one line before the first copy is sent. The ledger follows every move, so the format of stores is unchanged.

## What is left, and why

- **The delay.** A rank's write cannot wait for the first node, which has no duty. So a reader there can come first, whatever the interval. The holder looks once a second, and a file must then rest for half a second.
- **Finished is a guess.** A lease would tell whether a file has a writer, but it fails a rank's `open` with `O_NONBLOCK` in that instant. A writer that rests for half a second shows its half-written file to the script, as it would under `mpirun`, until the next copy.
- **Files that both sides use** have two versions, and neither may replace the other.

## What went wrong

- The first append wrote at the start of the log. `open_below` sets the flags of each descriptor anew, and so dropped `O_APPEND`. `home/script-follows-log` showed that at its first run.
- A copy that the script had renamed came back under its first name too (seed 13, sequence s009 of `returns/generated` with `AWAITS_COPIES=1`). It now counts as the version that left.
- The judge of those sequences took whatever the first node had for a version of the script's, and so called a replaced copy lost. It now leaves out what the rank alone has had under the same name, unless plain shells end with it.
- A copy of a small file looks like a stop file to another group that has moved to that node, so the list is asked first (`returns/early-copy-is-no-stop-file`).

## What a second reader (a model) found

Each of these took only an ordinary script, and each case failed before its fix.

| Script | What went wrong | Now | Case |
|---|---|---|---|
| Waits for `done`, and then reads the output | It read 127 of 300 files, or the last step's large file, with status 0. The newest files went first, and a file that had to rest was passed | The oldest go first, and none passes one that rests. Only a version that the node has declined lets others by. The order is that of the times of modification, since a move renews the times of change | `home/marker-follows-its-files`, `home/marker-follows-large-file` |
| Compresses or joins finished output, and does the rest after the job | What it had removed came back, and so was joined twice, with status 0. A copy that it had edited gave 125. Without early copies it had not seen those files, and was right | A copy of the group's last version counts as the version that left, if the node has kept its agent. The group's version is saved apart: a first form dropped it when the script had overwritten the copy, and seed 16 of the generated sequences called three versions lost | `home/script-uses-up-early-copies` |
| Saves the whole root with `cp -r` | 7 of 173 copies failed beside a growing log, since the staging directory and the list's draft vanished under them | Drafts have no name. One that replaces a file has a name for two system calls, as under any writer that renames | `returns/early-copies-leave-no-passing-names` |
| Starts the next job on a node that was off since the drain | It was refused although the job had only added files. The ledger got its line before the node had answered | The line is written once the node has given its ticket | `returns/no-early-copy-bars-nothing` |

To let every changed file wait for any that rests would also order files that are still growing. That was not built, since a history of 10 GiB would then keep each checkpoint away for ten minutes.
A file that waits for the end of the job holds nothing back either, since one such file would end all copies.

## Holes and several names

Such files first waited for the return, so a script saved an old checkpoint if that was sparse, or was linked to `restart`. Each block now has its offset. The offer also lists a file's reserved space, since the return would not give that to an equal copy (`home/script-saves-reserved-checkpoint`).

Merely to send each name lost the link: the return found two equal copies, and took no step. It now links the copies of one file. A script's write to one of them has missed the others, so that is a conflict.
A file that had left with the group still waits if it has several names, since the node's own inode must get them.
Seeds 0, 12, 24, 36, 48 and 60 of `returns/generated` with `AWAITS_COPIES=1` then lost no version, and left no wrong tree.

Two forms of sending such an old file were tried, in commit 4122357e with its cases `home/trial-early-links*`. Commit 7a6c154e removes them. Each gave the script the new version of a file that the rank had linked and rewritten, and each case ran once.

| Form | Cost, with status 0 |
|---|---|
| Send each changed name | After a mere `ln restart backup`, the two came home as separate files |
| Also have the return link every copy of a file with several names | The return replaced the node's own log. A line that the script then wrote through its open descriptor was lost |

## The room of a removed file

`home/undeclared-input-can-be-changed` failed once on a busy machine: a moved rank removed 6 MiB, and then got `ENOSPC`. The sender held each offered file open from its look until the first node had answered, which is half a second at least.
`home/early-copy-keeps-no-room` shows that every time. That it was also the cause of the one failure is inferred from the sizes and times.

Never to hold a file would give no copy of a checkpoint that is replaced more often than it can be sent. So files are held only on a disk with room to spare. Elsewhere each block opens its file anew, and a round ends if that file has gone.

## Generated sequences

Eleven seeds of `returns/generated` ran with `AWAITS_COPIES=1`: 0, 1, 12 to 16, 19, 22, 24 and 26. After the two corrections above, none of their sequences loses a version.
Three leave a wrong tree, and in each an ordinary user's rank [links its copy of a colleague's file](bugs/copy-of-colleagues-file-is-own.md), as it could before.

## Tests

`home/script-saves-checkpoint` used to read the checkpoint some milliseconds after the rank's write, and accepted a failed read. It now waits for the new version, and accepts no failure.
The others are `home/script-follows-log`, `returns/script-changes-early-copy`, `returns/early-copy-outlives-its-file`, `returns/power-lost-before-early-copy` and `returns/power-lost-in-early-copy`.
