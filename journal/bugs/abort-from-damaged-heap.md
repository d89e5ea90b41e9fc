# MPI_Abort from a handler hangs while the heap's lock is held

**Symptom.** After a double free, a handler of SIGABRT calls `MPI_Abort`. Under MPICH and Intel MPI the job never ends. Intel's own launcher ends it at once; MPICH's hangs too.

**Cause.** By reading: ferry's part of the abort allocates in the caller's thread, which holds its arena's lock.

**Fix.** None. A patch that lets the PMI thread carry out the abort passed this case. It was left out, since it changes every abort and had no second reader.

**Cost.** None.

**Test.** `mpi/abort-from-damaged-heap`, an expected failure.

**Found by.** An independent tester (a model).
