# A lock that was taken after a move did not last through some mappings

**Symptom.** A rank moved, called `flock` and closed the descriptor. The lock ended although a mapping should have held it, if that mapping was in `mlock`, of a memfd, or a child's.
A lock that only a mapping of a deleted file held ended with the move.

**Cause.** Where the [question](lock-after-move-through-mapping.md) for a mapping's descriptor had no answer, only a lock that existed already refused the move. The search for locks
without a descriptor left out files that have no name.

**Fix.** A mapping of an open file is made from the same descriptor again, or the move needs `--accept attributes`, with or without a lock. A memfd and a shared mapping in `mlock` are asked like any other,
a process borrows the descriptor of another for the question, and `--dry-run` asks too.
The search for locks covers every file that can be open. Two things are left out: ferry's own memory for windows, and an unlocked descriptor of code or of a file below `/usr` that only another process
has, since the C library opens those all the time.

**Cost.** A rank with a file both open and mapped is now refused if the mapping is private and in `mlock`, sealed, mergeable or on hugetlbfs, or has guards or a NUMA policy;
if its file system never joins two mappings; or if only another of the rank's processes has the descriptor, and the kernel does not lend it or the borrower has a POSIX lock on the file. The image names
that descriptor by its process too.

**Test.** `limits/lock-through-mapping-in-mlock`, `limits/lock-through-mapping-after-mlockall`, `limits/lock-through-mapped-memfd`, `limits/lock-through-childs-mapping` and `limits/lock-through-deleted-mapping`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
