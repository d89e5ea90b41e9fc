# A module with a stub of MPI got the calls of the module with the true MPI

**Symptom.** Python loaded a solver with sequential MUMPS, and then a module with MPICH. The job stopped with 125, "did not find ferry as its launcher".

**Cause.** Among privately loaded libraries, ferry took the first that had `MPI_Init`, whoever the caller was.

**Fix.** A library with a true MPI goes first. A module that has only a stub gets the stub's `MPI_Init`, `MPI_Init_thread` and `MPI_Finalize`, and [its other calls](stub-frees-communicator.md).

**Cost.** A few lookups of symbols at the start and the end of MPI.

**Test.** `mpi/stub-loaded-before-mpi`.

**Found by.** A tester of recent fixes.
