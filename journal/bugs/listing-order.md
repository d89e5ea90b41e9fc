# A local directory is listed in another order after a move

**Symptom.** In step i a rank took entry i of a directory that nobody changed. After a drain it used some files twice and others never.

**Cause.** POSIX gives no order. ext4 lists by a hash, with a seed of each disk's own, and tmpfs by the time of creation.

**Fix.** None. No call sets the order on ext4. The wrappers could sort each listing, but would have to do so from the start, so that a job without any move would get other results than under `mpirun`.
They could keep the source's order only by recording every listing in full. To refuse would bar each rank that has listed a local directory, as Python does for its imports. None of these has been built.

**Cost.** None.

**Test.** `process/listing-order`.

**Ended.** The walk has every listing anyway. On ext4 the destination records the order, and the `readdir` wrapper replays it, only after a move: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

`glob`, `ftw`, `nftw` and `fts` [followed later](../rare-wrong-results.md#listings): `process/tree-walks`. A rank that has run a static program or `getdents` [is refused](../static-programs.md#the-order-of-a-listing): `process/listing-order-of-static-program`, `process/listing-order-by-getdents`. One that first does so after its move only gets a warning.

**Found by.** A tester of the core promises.

**Found too late.** At first only the freeze found that refusal, since it compared the finished copy. Now the source sends up to 64 names of each root first, and the destination makes and lists them in a directory of its own.
That costs such ranks one more walk. To refuse between any two ext4 disks would need no trial, but disks that are clones of one image share their seed. The freeze still compares all directories.
A status has no destination, and expects one like its own node (`test_another_order_of_listings_is_refused_before_the_freeze`).

**Go libraries, and later programs.** A library built by Go is now noted as it is loaded. The order for a program that first runs after a move is [a limit](../call-filter.md#what-is-left-and-why).
