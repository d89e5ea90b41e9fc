# With a glibc before 2.34, a job whose main called pthread_exit never ended

**Symptom.** As in [main-ends-by-pthread-exit](main-ends-by-pthread-exit.md).

**Cause.** Such a glibc does not show its count of threads, so ferry could not take its own out of it.

**Fix.** There, the end of the thread that has started MPI starts one more. It reads `/proc/self/status` every 100 ms, and calls `exit` when only ferry's threads are left.

**Cost.** None with a newer glibc. With an older one, such a program's exit handlers run with all signals blocked.

**Test.** `mpi/pthread-exit-with-older-glibc`, whose program hides the count. It has not been run with a true older glibc.

**Found by.** The fixer of main-ends-by-pthread-exit, by reading.
