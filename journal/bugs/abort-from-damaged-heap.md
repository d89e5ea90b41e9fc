# MPI_Abort from a handler hangs while the heap's lock is held

**Symptom.** After a double free, a handler of SIGABRT calls `MPI_Abort`. Under MPICH and Intel MPI the job never ends. Intel's own launcher ends it at once; MPICH's hangs too.

**Cause.** By reading: ferry's part of the abort allocates in the caller's thread, which holds its arena's lock.

**Fix.** The caller passes the request on to the PMI thread, which has an arena of its own, and waits without allocating. If that thread is in a barrier, the caller still does the work itself after 4 s. [More](../launchers-rules.md#mpi_abort).

**Cost.** None.

**Test.** `mpi/abort-from-damaged-heap`.

**Found by.** An independent tester (a model).
