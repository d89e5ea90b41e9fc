# A lock did not last through a mapping, and the refusal for that barred gdbm

**Symptom.** A rank mapped a file, moved, called `flock` and closed the descriptor. The lock ended, although natively the mapping holds it until `munmap`. A rank that had
the lock already was [refused](lock-through-mapping.md). That barred every program with a gdbm database, and one that maps its open HDF5 file with NumPy's `memmap`.

**Cause.** The destination made each mapping from a descriptor of its own. Neither `smaps`, `fdinfo` nor `kcmp` shows which one the source had used.

**Fix.** The kernel joins two mappings only if they have the same open file. So the frozen process copies a page of the mapping with `mremap`, maps the following page
from the descriptor beside it, and asks `mremap` whether the two are one. The destination makes the mapping from that descriptor.

The question cannot be asked if two pages from one descriptor stay apart, which a file system decides, and of [some other mappings](lock-through-written-mapping.md).
Those [refuse the move](mapping-of-unknown-descriptor.md).

**Cost.** Seven system calls in the freeze for each pair of a mapping and an open descriptor of one file; not measured. One of them is an `mmap`, which may wait for a file server. The image has a new field.

**Test.** `limits/lock-after-move-through-mapping` and `limits/locked-and-mapped`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
