# A mapped temporary file moved from the disk into memory

**Symptom.** A rank kept an array of 300 MiB in a file that it had mapped, closed and removed. After a move its later heap got it killed on an equal spare.

**Cause.** A removed file without a descriptor was taken for shared memory, and made anew as a memfd, whose pages the kernel cannot drop.

**Fix.** If such a mapping has at least 4 MiB and its file is not on a tmpfs, the destination makes a nameless file in the same directory as for a removed file that is open. The room is checked on that disk, and counts as memory if that is a tmpfs. The contents still travel as pages.

Programs, libraries and the system's files stay in memory, and so do small mappings, so that they need no healthy disk.

An independent tester (a model) found four faults in the first form, which are mended.

| Fault | Now | Case |
|---|---|---|
| Blocks from `posix_fallocate` were lost, so a full disk gave `SIGBUS` | The mapped parts are allocated | `memory/reserved-mapping-loses-blocks` |
| A locked mapping was booked as no memory | It stays in memory, and is booked | `memory/locked-mapping-is-not-booked` |
| The file counted as no bytes for a deadline too | It counts for the copy, and is left out only of the booking | `memory/deadline-omits-mapped-file` |
| A slice far into a large file needed room for all before it | Only the mapped parts count | `memory/mapped-slice-bars-drain` |

**What is left.** A dry run's forecast comes from `/proc/PID/status`, which cannot tell such pages from a library's (`memory/forecast-omits-mapped-file`).

**Tests.** `dying/mapped-scratch-file-becomes-memory`, and `memory/mapped-scratch-moves-on` for a private mapping, a file larger than the memory and a second move.

**Found by.** An independent tester (a model).
