# Moving to a node with other software

## The problem

After Debian's real update of libc6 or libssl3 a node refused every rank, so a rolling patch stopped at the second node.

## Carrying the files

| Option | Verdict |
|---|---|
| Send the pages, as for a library that was deleted | Existed. But each rank sends and keeps its own, in the freeze |
| Mount the old files on their paths | Solves `dlopen` too. But a new program would run on the old C library, unpatched, and the next rename at the host removes such a mount |
| Files on the destination's disk | Needs a healthy disk, and clearing up after a crash |
| **A sealed memfd for each file and host** | Chosen. Ranks share its pages, and it goes with its last user |

The source offers digests, and the destination asks for what it lacks. Ranks from one host take turns at asking, so the second finds the first one's copies.
The first version made that round trip in every move. Now the booking says whether anything differs.
The freeze offers only what was loaded since, and so usually has no further round trip.

## What is loaded later

The C library has some 270 files that call each other's private functions. It loads most of them by calls that no preloaded library sees.
A forked child must get the old ones, and a new program the new ones. So the choice must lie in the process's memory, and not in its mounts.

| Option | Verdict |
|---|---|
| Wrap `dlopen` | Misses NSS, iconv, libgcc_s and all dependencies |
| Load them all before the move | Runs constructors, and changes which symbols a program finds |
| A directory in `LD_LIBRARY_PATH` | New programs inherit it, and iconv's modules are loaded by their paths |
| Overwrite the string `/etc/ld.so.cache` in the loader | Misses those modules too |
| `LD_AUDIT` and `la_objsearch` in every job | The official way. But it breaks libraries with large thread-local arrays ([common-cpu.md](common-cpu.md)), in jobs that never move |
| **Change the loader's `openat` at the destination** | Chosen. It costs nothing until a C library is carried |

Debian's loader has three such calls, each followed by the same six-byte comparison. A call to ferry's library replaces exactly that instruction, so no thread can be
stopped inside the change. Replacing the `syscall` would have needed two instructions. A loader without that pattern refuses the move.

The loader needs a path, and a memfd of the agent has none in the rank's namespaces and cannot be mounted. So each rank gets the differing files in its own tmpfs:
at most 12.6 MB for Debian 12, under 1% of a rank of 1.5 GB.

Other makers' NSS modules are not carried. They speak to the node's own daemon, and Samba's link libraries that change with every release.

## Preferring an equal node

A digest of the library directory would take thousands of calls to `stat`, on a disk that the event loop may not touch. The agent instead digests the build ids
in its own memory, the vDSO's among them. That misses a library that only the rank uses, which then costs a copy and nothing else.
It only breaks ties: a crowded equal node would slow the job for good.

## The kernel

The gateway for another vDSO [existed](process-capture.md), and is unchanged. A move now reports that the kernel has changed.

## A second version beside the carried one

The loader finds a loaded library by its name, or else by the id of the file that it has opened. After a move a carried library had the id of its memfd.
So `dlopen` through a link or by the real path loaded the node's version beside it, with globals of its own. That happened even to `libc.so.6`.

The destination now gives each carried library the id of the file that the loader finds in its place. The field's offset is found from the ids of installed libraries, and
a process that carries nearly all of its own has too few of those. So the process keeps the offset from the first move that carried one.
The loader's hook could not have done this, since only a process with another C library has it.
