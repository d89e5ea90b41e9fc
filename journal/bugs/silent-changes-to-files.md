# A file that travelled lost its flags, and space that was reserved for a part of it

**Symptom.** After a move `lsattr` showed no flags, and what `fallocate` had reserved was a hole.

**Cause.** The image had only the flags `a` and `i`. `SEEK_HOLE` shows reserved space as a hole, so it was reserved again only if the whole file had its blocks.

**Fix.** Files and directories carry their flags. If the destination cannot set `d`, `A`, `S` or `D`, the move is refused with `file-attributes`. The others say only how one kind of file system stores data, so their loss
is a warning. The reserved extents follow a file's contents, also those beyond its end. They come from `FIEMAP`, and on tmpfs from `cachestat`.

Where neither answers, as on tmpfs before Linux 6.5, a file that has more blocks than data is reserved whole. That can take more room than at the source, and so refuse a move.
Space that may lie beyond the end [refuses the move there](../rare-wrong-results.md#reserved-space). `mincore` and `SEEK_DATA` both pass over a reserved page.

**Cost.** An `open` and an `ioctl` more for each local file at each inspection. The image and the stream of contents have changed.

**Test.** `process/chattr-flag-lost`, `process/partly-reserved-file`, `process/reserved-and-flagged` and `OldKernel.WithoutCachestatAFileThatIsPartlyReservedIsReservedWhole`.

**Found by.** A review of the manual's list of what a move does not keep.
