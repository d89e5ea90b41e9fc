# After main's pthread_exit, ferry's thread ended the process amid the exit handlers

**Symptom.** Under Intel MPI, a handler called `MPI_Finalize` and then wrote its results. They were lost, and the job ended with 0. No move was needed.

**Cause.** ferry's threads are [left out of the C library's count](main-ends-by-pthread-exit.md). `MPI_Finalize` ended the one that serves PMI. The count was 0 by then, so the C library took it for the last thread, and called `exit` a second time.

**Fix.** A thread of ferry's that ends while the count is 0 leaves it at 1.

**Cost.** None.

**Test.** `mpi/exit-handler-after-pthread-exit`.

**Found by.** A tester of recent fixes.
