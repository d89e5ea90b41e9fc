# A module with a stub of MPI linked into it ended the true MPI

**Symptom.** Python had loaded such a module and one with MPICH. The stub's `MPI_Finalize` reached MPICH, with no move.

**Cause.** Only references to symbols that a module does not define were bound to its stub.

**Fix.** Those to its own are too.

**Cost.** None.

**Test.** `mpi/stub-inside-module`.

**Found by.** A tester of recent fixes.
