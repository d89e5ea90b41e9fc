# A lock on FUSE no longer excluded a rank that had moved away

**Symptom.** One rank held a lock, its neighbour moved, and the neighbour then got the lock too.

**Cause.** A FUSE mount keeps locks within its node unless its server takes them, and its options do not say which.

**Fix.** The kernel lists only the locks that it keeps itself. While a rank holds such a lock, the ranks of its node move only together, as if they shared a local disk. Locks no longer excuse
two writers of one file on FUSE, since neither may hold one at the move.

**Cost.** Such ranks need `--accept local-sharing` to be parted, and such writers `--accept nfs-writers` to move, even if the server takes locks. On a node with a FUSE mount, each inspection reads the neighbours' descriptors.

**Test.** `process/lock-on-fuse-parted`, `process/lock-on-fuse-together` and `process/locking-writers-on-fuse`.

**Found by.** A review of the manual's list of what a move does not keep.
