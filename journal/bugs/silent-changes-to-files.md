# Three changes to files that a move makes in silence

**Symptom.** A lock on FUSE no longer excludes a rank that has moved away from its holder. A file that travels loses its `chattr` flags, and space that is reserved for only a part of it.

**Cause.** A FUSE mount keeps locks within its node unless its server takes them, and shows neither. The image has only the flags `a` and `i`. `SEEK_HOLE` shows reserved space as a hole, so it is reserved again only if
the whole file has its blocks.

**Fix.** None has been tried. The destination could test whether it sees a lock that the source holds. The image could carry the other flags, and the reserved extents from `FIEMAP`, which tmpfs lacks.

**Cost.** None yet.

**Test.** `process/lock-on-fuse-parted`, `process/chattr-flag-lost` and `process/partly-reserved-file`, which are expected to fail.

**Found by.** A review of the manual's list of what a move does not keep.
