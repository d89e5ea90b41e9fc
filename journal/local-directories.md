# Local directories

What this page says about files on a node's own disk has been replaced: see [store-in-a-move.md](store-in-a-move.md).

## The problem

ferry listed what a rank was known to need on its node's disk, and let all else differ. It waited for signs that two ranks shared
a file ([local-sharing.md](local-sharing.md)), and kept those in tables that forgot. Every review found more that it missed.

## The decision

A rank moves only if the local directories in which it works will look the same afterwards, to it and to the ranks that are there.
The preloaded library notes where it works (`guest/lookups.cpp`). The source lists what does not travel, and the destination compares that
(`files/local_listing.cpp`). Ranks that write to a disk are neither parted nor joined (`files/local_sharing.cpp`).

| Question | Choice | Why not the other way |
|---|---|---|
| When is a directory one of the rank's? | When it has used a file there, or listed it | `realpath` and `mkdir -p` pass through directories that hold other jobs |
| Does a local working directory tie ranks before the first write? | Yes | Nothing announces that write, and `ph.x` with pools dies if it is parted just before |
| When are trees listed? | 10,000 entries in the manifest, and all in the freeze | The source learns only in the freeze which directories the destination sees |
| Does missing input travel? | No, it refuses | It would need room, descriptors and a stale copy for each file |
| How is a FUSE mount recognised? | By times of change | A probe file would show in the program's listings |

The tables of read and removed files, the two heuristics, the expected directories and the warning of left-behind files are gone.

## Moves that worked before, and now need `--accept`

| Move | Name |
|---|---|
| Some of a node's ranks, if any has written to the node's disk or has its working directory there | `local-sharing` |
| Onto a node whose ranks work in the same local directory, if either side writes there or has it as its working directory | `local-sharing` |
| Onto a node that lacks a file in the rank's directories, or has another or a further one, even if the rank never opens it | `local-files` |
| Onto a node that has its own FUSE or NFS mount where the rank has used a file | `local-files` |

A rank that has written a local file with several hard links is refused with no such name.
