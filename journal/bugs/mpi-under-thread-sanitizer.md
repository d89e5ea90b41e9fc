# ThreadSanitizer reported races in ferry's library

**Symptom.** An MPI program without threads exited with 66.

**Cause.** The sanitizer sees the library's calls of the C library, but not the atomics of the engine's lock.

**Fix.** The lock tells the sanitizer, if there is one.

**Cost.** A test of a null pointer at each lock and unlock.

**Test.** `mpi/mpi-under-thread-sanitizer`.

**Found by.** An independent tester (a model).
