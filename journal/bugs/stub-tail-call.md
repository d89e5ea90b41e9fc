# A module's call to its stub of MPI_Finalize ended the true MPI

**Symptom.** Python had loaded a module with a stub of MPI, built with `-O2`, and one with MPICH. The first called `MPI_Finalize`, and the second then failed.

**Cause.** The wrapper [chose the library](stub-loaded-before-mpi.md) by its return address. After a tail call that is in another object.

**Fix.** [Before a library's constructors run](library-asks-for-mpi-early.md), ferry binds its references to `MPI_Init`, `MPI_Init_thread` and `MPI_Finalize` to its stub, if it has one. The wrappers no longer ask who called.

**Cost.** Each library's imports are read once as it is loaded. This is not measured.

**Test.** `mpi/stub-tail-call`.

**Found by.** A tester of recent fixes.
