# ThreadSanitizer reported races in ferry's library

**Symptom.** An MPI program without threads exited with 66.

**Cause.** The sanitizer sees the library's calls of the C library, but not the atomics of the engine's lock.

**Fix.** The lock tells the sanitizer, if there is one. Having it ignore ferry's thread, by `AnnotateIgnoreReadsBegin`, was tried first and silenced Clang 19's. GCC 12's still reported races on the descriptors of links.

**Cost.** A test of a null pointer at each lock and unlock. The lock orders the threads that call MPI, as a library's own mutex does, so the sanitizer can miss a race between two of them.

**Test.** `mpi/mpi-under-thread-sanitizer`.

**Found by.** The fixer of memory-sanitizer, by trying the other sanitizers.
