# MPI_Abort after a failed malloc lost its code

**Symptom.** Under MPICH and Intel MPI, a rank reached `ulimit -v` and aborted. The job ended with 125.

**Cause.** Since 37d50ef3 an abort flushes in a thread, and a rank that cannot start one exited.

**Fix.** Without a thread, the abort goes out with no flush.

**Cost.** None.

**Test.** `mpi/abort-without-memory`.

**Found by.** An independent tester (a model).
