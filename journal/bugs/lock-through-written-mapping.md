# A lock did not last through a private mapping with a written page

**Symptom.** A rank wrote to a private mapping of a file, moved, called `flock` and closed the descriptor. The lock ended. A rank that had the lock already was refused.

**Cause.** The [question](lock-after-move-through-mapping.md) for a mapping's descriptor takes a page out of the mapping, so it was asked only of unwritten ones. And the destination made such a mapping
anew after its pages had arrived.

**Fix.** The page moves out, on to a second place, and home again, which leaves an empty copy of the mapping to ask with. That is one batch of calls. If it ends early, the page's bytes are written back, and a process that
still lacks them is killed. Dirty tracking and the pre-copy cover no mapping of a file, and a twin is compared afterwards. The destination opens the descriptor's file first, makes the mapping from it,
and keeps it for the descriptor. The second mapping is gone.

`MREMAP_DONTUNMAP` unlocks a private mapping in `mlock` and fails on a sealed one, and guards or a NUMA policy keep the copy from joining. Such a mapping
[refuses the move](mapping-of-unknown-descriptor.md).

**Cost.** Five batches of system calls in the freeze for each pair of a mapping and an open descriptor of one file, in place of two; not measured.

**Test.** `limits/lock-through-written-mapping` and `limits/written-mapping-keeps-its-pages`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
