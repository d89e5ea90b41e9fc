# Merging by identity

## The problem

Testers (models) showed over 40 ways in which a return went wrong. In the worst, the drain of a failing disk ended with the only good copy deleted, and status 0.
There were three causes. What the group had not changed counted as safe at home. A file was changed or unchanged as a whole. And renames were guessed from contents.
The rule since: a guess may choose a name, but never deletes a version.

Only the chosen options below were built. The others were dropped by reasoning, and have no numbers.

## Whether the first node still has the output

| Option | Fault |
|---|---|
| Trust it if its agent has stayed and no sync has failed | A disk can be swapped, or lose a block, under an agent. A failed writeback leaves clean pages in the cache, and only the first sync reports it |
| Compare inode, size and times | The same |
| Send all output home again | Needs twice the room, and harms files that others have gone on writing |
| **Drop each output's cached pages, read it, and compare digests** | Chosen. It costs one read |

Input that only lay there is not read, unless the agent or the root is new, or some file's time of change has gone back.

A difference then needs a verdict. The node's version stands alone if it extends the group's in the same inode, or is later or in the same inode on a disk that the job has had all along.
No call turns a time of change back, so an earlier one proves an older disk, and the group's version takes the name.
Equal times with other bytes come from a bad block or from a mapping, which nothing tells apart once the writer has gone. That keeps both, with 125.

## Which file is which

| Option | Fault |
|---|---|
| Contents and time, as before | `cp -p`, empty files, and a file that is renamed and then changed. Quadratic |
| An extended attribute on each copy | Programs see it, and `cp -a` copies it |
| **A list from each copy's inode and birth to its original's** | Chosen |

The first store has that list already, as `origin` and `arrived`, so a store of 0.2.0 that has moved once needs nothing. One that has moved twice is paired by name, and its renames are removals and new files.
A file that is made within the clock tick of a copy's birth, in that copy's inode, gets its identity. The freeze does not wait that tick out, since a wrong identity only chooses which inode gets the right contents.

The plan walks the group's names, parents first, and renames the node's inode to each. What is in the way moves to `NAME.moving-ferry-ID` until its own turn, which serves chains, cycles and a directory that swaps places with its child.
`RENAME_EXCHANGE` would serve only the first two. A repeated plan finds each inode where the last one left it, so renames need no log.

A changed file could always be rewritten in its own inode. But a rename is all or nothing, and writes once. So the rewrite is kept for where a rename would show.

## What stays undecided

| Case | Result |
|---|---|
| Two writers, or a directory that is renamed at home while the group writes in it | Both versions, and 125 |
| Other contents on a rebooted node: a neighbour's file, or input that was staged again | Both versions, and 125 |
| Output that was removed at home after the ranks had left | Saved or restored, and ferry says so |
| A file that was removed at home while ranks still worked there | It stays removed. Who did it is unknown, but the removal took place on a sound disk, and `mpirun` would have lost the file too. To save it would leave every parted sibling's scratch files behind. The directory's time must now lie between the departure's and the ranks' leaving, so an older disk cannot pass for it |

## What it costs

From the ranks' last step until `ferry run` returns, with 100,000 files of a few bytes in 100 directories, on ext4 over loop devices. That includes the removal of the store.
One run each, on five CPUs of a machine that others kept overloaded, so only the large differences mean anything.

| The files are | 0.2.0 | Now |
|---|---|---|
| Staged input | 5.2 s | 7.0 s |
| Output from before the drain | 6.0 s | 14.9 s |
| The same, in a directory that the moved rank renames | 8.1 s | 16.9 s |
| Output from after the drain | 24.9 s | 30.0 s |

The drains took 19 to 23 s with either build. The rename of 30,000 alike files, which a tester had timed at 55 s, now passes its limit of 15 s.

From its second move on, a store has one more list, of about 75 bytes and the path for each file: 9 MB here, by arithmetic. The whole copy is kept where it used to be removed if the first disk fails or is unmounted,
if a spare version does not fit, or if a rank has written where the user may not.

## What went wrong

- The first plan failed 5 of 12,000 random trees with hard links whose return was cut short, each with a needless conflict or notice. It had taken a link under its old path, in a new directory, for one that had not moved.
- Any failed disk gave 125 at first, even one that the job had never used. Four older tests of failing disks showed that. A root with no output is now left alone. One with output and no changes keeps its copy, as for a silent node, and the job keeps its status.
- A tester of the change found [eight regressions](bugs/regressions-of-the-merge.md), three of which lost data.
- It let any file with an earlier time of change give way on a node with a new agent. On a replaced disk that would have displaced files which were never the job's. A file of another identity now gives way only if the disk is known to have gone back.
