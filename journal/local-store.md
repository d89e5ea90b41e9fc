# Local files travel whole, into a private store

## The problem

ferry guessed which local files a rank had touched, and merged them into the destination's own. Most of the known wrong results
came from those two guesses. `src/image/local` replaces both: it walks all that the user has on the node's own disks, and keeps the copy apart.
The cost moves to the walk, which must stay out of the freeze, and to the store, which must survive cleaners and losses of power.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which disks differ? | Compare device and path in both hosts' mount tables, at the mount points of either | A `stat` of each root asks a disk that may hang. The source's mounts alone miss a spare that has a disk where the source has a plain directory |
| Is it one kernel? | Equal boot ids, or a lock on one byte of `/` that the other host sees | The boot id alone: a container may get its own, and a shared `/tmp` would then be copied into itself |
| What has changed? | Inode, size and times; digests of 256 KiB blocks where times prove nothing | Resending a changed file whole took 0.6 s for 1 GiB in the prototype |
| A renamed file | Files are known by inode. The receiver parks the copy under a number, and links it | By path, a renamed directory is sent again in the freeze |
| The order of a listing | The receiver probes how its file system lists, and renames the fewest entries | A table of file systems: tmpfs has changed its order between kernels |
| Mounting the copy | A child enters the rank's namespaces, takes every source with `open_tree`, then mounts them | Binding one by one hides the later sources under the first mount |
| What another user has staged | It travels if it lies in the user's own directory or the working directory | "Other users' entries stay" would need staging on the spare whenever root stages the input |
| Links at the real paths | None; `ferry status` names the copy | Links for the names that lead to the job's work gave wrong answers; see below |
| Stop files | Copy small new files from the real working directory, and list them in the store as not the group's | A hard link would join two jobs' files of one name. An extended attribute as the mark is missing on tmpfs before Linux 6.6. An entry appended to `baseline` could be read half written by a departure |
| A working directory that the node lacks | Wait for it, once a second | Making it leaves a trace, and removing it again could take another job's working directory |
| Whose is a new file? | Nothing is passed on while the keeper of any rank sees the real directory | inotify names no process, and fanotify does only for root. A flag in the agent knew only its own job |
| A dead disk under a store | inotify on each copy that has never had a file; such a root is left out if it does not answer | Its record cannot be read from a dead disk |
| Cleaners | A dot name, a `flock`, a directory that its owner cannot list, and a canary as old as the oldest file | A fresh canary misses a cleaner that goes by age. The old one can stop a job that did not need the lost file; that is the lesser harm |
| What may be cleaned? | A store has the mark `unfinished`, which is renamed to `record` before the commit and back before removal | "No record" alone would also match a store whose record a cleaner has taken |
| A hung disk that is not used | inotify on each root that has no file of the user's, and a probe with a deadline | Asking the disk whether it is empty is what hangs |

Times prove nothing in four cases: a file that is mapped shared in either pass; any file on a tmpfs; a time of change within the
tick in which the pass began; and a file that was open for writing and changed shortly before, since `write` sets the time before it copies.

## What the links cost

At first each top-level name that led to the job's work had a symbolic link at its real path, so that `tail -f run/log` worked on the new node.
The first test of a job beside other work found four wrong answers, all with status 0:

- A second job that began in `run` worked in the first one's store, overwrote its result, and lost its own directory when the first ended.
- Of two joined groups, one followed the other's link in its watch for stop files. Its log read "of 1of 0". That took one job and no outsider.
- `sed -i` replaced the link, so the edit never reached the ranks, and its temporary file went home.
- A stop file that the job had removed stayed at its real path, and stopped the next step.

The rules that were to make the links safe guessed who would follow them. A link cannot tell a reader from a writer, so they are gone. The price is a longer path to the log.
The last two cases came from treating a passed file as the group's own. `tests/system/test_files_beside_others.py` has all four.
One guess remains: a small file that some other program of the user's makes in the working directory is passed on, and its original goes if the group removes that name.
The first look for ranks went by the keeper's name alone, and passed on nothing: the owner service has that name too, and sees the real paths.

## Measurements

One rank, stop-and-copy, 100,000 unrelated files of 50 kB and an empty spare. Each row is one drain on a machine with 32 cores and
a load of 80 to 180, so take the times as rough.

| Build | Disks | Freeze | Without the files |
|---|---|---|---|
| First | Directories of one ext4 | 1.05, 1.04 and 0.94 s | 0.11 to 0.17 s |
| Inode table built with hash tables | The same | 0.87 s | |
| Its rules in one array, and the tables in an arena | An ext4 for each node | 0.44 s | 0.13 s |

The walk in the freeze took 0.14 to 0.24 s throughout. The guess had been that it would be the cost, but the table of virtual inode numbers was:
0.69 s of CPU time, in ordered maps that were copied once for each shared file system. The first pass took 29 to 36 s.
Removing that store took up to 150 s on the busy disk, and the drain waited for it. It now waits for 10 s at most.

## What went wrong

- The search for roots passed over every error, so a root on a dead XFS stayed behind in silence. `disks/unreadable-file-counts-as-removed` showed it.
- Other users' entries were all taken from the destination, so a file that root's job had removed came back
  (`process/exited-neighbour-removed-others-file`). Where the user can remove such names, the destination now shows only those that the source has too.
- At first the last pass did not look at mappings, since the first pass's look is enough in theory. One process that the first pass missed then lost its stores in silence.
- A root that the site has given another group, as `chown USER` leaves it, refused every move. A root's own owner and group now may differ.
- Another user's directory that could be entered but not listed was passed over in silence. It now refuses.
- ferry's own directory, keys included, travelled if it lay behind a bind mount, such as a `/tmp` that is part of another root. That also made the root count as used (`tests/promises/run --seed 413 decay`).
- That was not all of seed 413. In a job of root's, the `/tmp` within that root counted as the user's own directory, and the agent's names in it changed its time. A sticky directory that all may write, and that is older than the job, now counts as unused while it is empty.
- A store's removal was not synced, so an aborted one came back after a loss of power.
- The tests keep each node's disk image on a tmpfs, which is a root like any other: 128 MiB travelled with every drain. They now declare it.
