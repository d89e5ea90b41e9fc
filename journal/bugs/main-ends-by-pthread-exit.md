# A job whose main called pthread_exit never ended

**Symptom.** Under all four MPIs, with no move, the job held its nodes for ever.

**Cause.** The process ends with its last thread, and ferry's threads outlive `MPI_Finalize`.

**Fix.** ferry takes its threads out of the C library's count. glibc shows that count from 2.34 on; [older ones](pthread-exit-with-older-glibc.md) need another way. To keep the main thread waiting for the others would deadlock a thread that joins it.

**Cost.** None.

**Test.** `mpi/main-ends-by-pthread-exit`.

**Found by.** A tester of the MPI layer.
