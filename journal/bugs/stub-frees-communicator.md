# A serial module's calls to its own stub reached the true MPI

**Symptom.** Python had loaded a module with MPICH, and a solver with a stub of MPI inside. With no move, the solver's `MPI_Comm_free` or `MPI_Waitall` aborted the job.

**Cause.** ferry [bound only `MPI_Init` and `MPI_Finalize`](stub-inside-module.md) to the stub. Its other wrappers passed the stub's handles to the true MPI.

**Fix.** In a library that takes one of those two from a stub, the other wrapped calls are bound to it too. That is left out if the loader has bound any of the library's calls to a true MPI.

At first a library that calls neither of the two was not looked at, since that would have taken the heap and the loader before the constructors of every library that uses MPI.
Now ferry first reads the loaded objects' own hash tables, and goes on only if one defines the call and has no `PMPI_Init`.

**Cost.** None.

**Test.** `mpi/stub-frees-communicator` and `mpi/stub-without-init`.

**Found by.** A tester of the MPI layer.
