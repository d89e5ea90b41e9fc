# A serial module's calls to its own stub reached the true MPI

**Symptom.** Python had loaded a module with MPICH, and a solver with a stub of MPI inside. With no move, the solver's `MPI_Comm_free` or `MPI_Waitall` aborted the job.

**Cause.** ferry [bound only `MPI_Init` and `MPI_Finalize`](stub-inside-module.md) to the stub. Its other wrappers passed the stub's handles to the true MPI.

**Fix.** In a library that takes one of those two from a stub, the other wrapped calls are bound to it too. That is left out if the loader has bound any of the library's calls to a true MPI.

That missed a library that calls neither of the two.

Binding such a library to a stub among its own dependencies was tried (6ab0a13f), and undone. The loader searches the scope of the module that was opened, where a true MPI may come first.
If all of the library's calls are wrapped, no binding shows that. An independent tester (a model) so got a wrong sum and status 0 (`mpi/stub-behind-modules-mpi`). ferry [now searches that module's scope](../who-is-the-rank.md#stubs), for every call.

**Cost.** None.

**Test.** `mpi/stub-frees-communicator` and `mpi/stub-without-init`.

**Found by.** A tester of the MPI layer.
