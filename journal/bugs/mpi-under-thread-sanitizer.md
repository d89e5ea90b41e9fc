# An MPI program under ThreadSanitizer exits with 66

**Symptom.** With no move, the sanitizer reports races between the program's thread and ferry's, in libferry.so.

**Cause.** It sees that library's calls to the C library, but not its lock.

**Fix.** None. Having the sanitizer ignore ferry's thread, by `AnnotateIgnoreReadsBegin`, silenced Clang 19's. GCC 12's still reported races on the descriptors of links. To tell it of the lock was not tried: that would order the program's threads at each MPI call, and hide their races.

**Cost.** None.

**Test.** `mpi/mpi-under-thread-sanitizer`, which is expected to fail.

**Found by.** The fixer of memory-sanitizer, by trying the other sanitizers.
