# Declared input is read-only

## The problem

`--same-everywhere DIR` leaves DIR behind, and a moved rank sees the spare's own. So a write there was lost at the next move, and a removal took the spare's input.
Release 0.3.0 [lent the input](lent-input.md): wrappers of `unlink` had the owner service rename each removed file into the store, or into an annex on the input's disk.

That left seven open bugs, with seven cases that failed. A static program's removal still deleted the spare's file, and so did any in a mount below DIR or on a full disk. A removal freed no room,
and failed without a free descriptor. A static program found the files again in the annex, and they stayed there if the store was lost. A hard link out of DIR worked at first, and failed after a move.
All have one cause: the C library's wrappers do not see every call, and a file that is kept is not gone.

## The options

| Option | Result |
|---|---|
| Mend lending | The journal knew no fix for five of the seven. Only the kernel sees a static program's calls |
| An overlay on the spare's input | [Tried](bugs/private-copy-and-real-paths.md). A rename of a directory gives `EXDEV`, and the upper layer is an only copy that no move carries |
| Read-only after a move | Built twice. A job that had run for days met `EROFS` after its first drain. In a prototype, 15 cases failed so |
| **Read-only from the launch** | Chosen. No move changes what a call does, and a job that writes there learns that in its first run. It drops the option, and the input travels like any file |

## How it works

The host plans mounts from the declarations (`src/image/read_only_input.h`), and each keeper makes them before its first process starts. DIR is mounted on itself, and `mount_setattr` closes it and each local mount below it.
The mounts of a store are cloned from that view later, so they stay closed if the ranks rename a directory above DIR. The list moves with the rank, and a drain adds to it.

| Stays writable | Why |
|---|---|
| A file server's mount in DIR, or DIR itself if it was on one when it was named | All nodes see the change. A refusal advises the option for a directory that the source serves, and the rank may return to that server |
| A `--local-dir` in DIR, and files that have already travelled | They are in a store |
| `/run` and `/dev`, unless DIR lies within `/dev/shm` | They are the node's state. MPI, the C library and the node's services need them |
| All of DIR, with `--accept local-files` | The user has said that what is written there may stay on each node |

`/tmp` gets no exception. A job that declared it and wrote there lost those files in a move, without a message.

## Wrong guesses

- `mount_setattr` with `AT_RECURSIVE` looked enough. But `--same-everywhere /` would have closed the home directory on its file server.
- `/dev/shm` was closed like any other directory at first, and the cases passed, all under Open MPI. MPICH then failed in `MPI_Init`, while Intel MPI and Open MPI 5 did not (`mpi/mpich-beside-declared-shm`).
- The tests used the option for directories that their stand-in machines really share, and wrote there. The launch cannot tell those from equal directories, as it knows only one node. Those tests now use `/run`, or name a `--local-dir`.

## Cost

About 600 lines went, and 170 came. A removal by a rank takes one system call less. A job that writes a cache beside its input, or removes the input when it is done, must drop the option or accept the loss.

## What is left

- A path that a node lacks when the rank starts there is not closed. If the job makes it on its first node, it stays there, and the drain warns that the destination lacks it.
- If a process outside the job removes DIR or replaces it by a rename, the kernel drops the mount on it. The new DIR is writable until the next move.
- `ferry recover` still gives back what stores of 0.3.0 have lent (`local/loans.h`). If that job had removed DIR whole, its first node now keeps its own.
