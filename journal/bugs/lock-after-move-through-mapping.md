# A lock did not last through a mapping, and the refusal for that barred gdbm

**Symptom.** A rank mapped a file, moved, called `flock` and closed the descriptor. The lock ended, although natively the mapping holds it until `munmap`. A rank that had
the lock already was [refused](lock-through-mapping.md). That barred every program with a gdbm database, and one that maps its open HDF5 file with NumPy's `memmap`.

**Cause.** The destination made each mapping from a descriptor of its own. Neither `smaps`, `fdinfo` nor `kcmp` shows which one the source had used.

**Fix.** The kernel joins two mappings only if they have the same open file. So the frozen process copies a page of the mapping with `mremap`, maps the following page
from the descriptor beside it, and asks `mremap` whether the two are one. The destination makes the mapping again from that descriptor.

**Still open.** The question cannot be asked if two pages from one descriptor stay apart, which a file system decides, or if the mapping has `mlock`, a seal, guards or a NUMA policy. A
private mapping with a written page would have to move that page at the source, and the destination would have to fill it twice. A lock on such a file still refuses the move, and one that is first taken later
ends with its descriptor. To refuse all of them would bar programs that never lock.

**Cost.** Seven system calls in the freeze for each pair of a mapping and an open descriptor of one file; not measured. One of them is an `mmap`, which may wait for a file server. The image has a new field.

**Test.** `limits/lock-after-move-through-mapping` and `limits/locked-and-mapped`. `limits/lock-through-written-mapping` is expected to fail.
