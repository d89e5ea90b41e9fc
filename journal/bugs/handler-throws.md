# An exception from an error handler aborted the rank

**Symptom.** With no move, a C++ program's handler threw in `MPI_Put` or `MPI_Bsend`. Under `mpirun` the program catches that.

**Cause.** libferry.so has a private copy of GCC's unwinder. The system's copy called it for a wrapper's clean-ups, and it aborted: it fills its table of registers only when it begins an unwinding itself.

**Fix.** `MPI_Init` makes it fill that table. The two copies have the same layout of a frame's context. LLVM's unwinder has another, so the clean-ups of an exception that began outside libferry.so now go to the program's own runtime, if that is in the global scope.
To link `libgcc_s` instead was rejected: the system's copy would be loaded before a newer one that a Python module needs. A program that has LLVM's unwinder linked in statically is not covered.

**Cost.** None.

**Test.** `mpi/handler-throws` and `mpi/handler-throws-under-llvms-unwinder`.

**Found by.** A tester of the MPI layer.
