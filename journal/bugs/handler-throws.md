# An exception from an error handler aborted the rank

**Symptom.** With no move, a C++ program's handler threw in `MPI_Put` or `MPI_Bsend`. Under `mpirun` the program catches that.

**Cause.** libferry.so has a private copy of GCC's unwinder. The system's copy called it for a wrapper's clean-ups, and it aborted: it fills its table of registers only when it begins an unwinding itself.

**Fix.** `MPI_Init` makes it fill that table. The two copies have the same layout of a frame's context. LLVM's unwinder has another, so the clean-ups of an exception that began outside libferry.so now go to the program's own runtime, if that is in the global scope.
To link `libgcc_s` instead was rejected: the system's copy would be loaded before a newer one that a Python module needs.

LLVM's unwinder still aborted the rank if it was outside the global scope, as in a module. ferry now tells the layout by whether it finds its own frame's address there, and looks for the runtime beside the code that has thrown.
If that is linked in statically and so cannot be called, the wrapper's clean-ups are left out, which may leak its buffers or keep a lock. That path has not run, since the tests have no static copy of that unwinder.

**Cost.** None.

**Test.** `mpi/handler-throws`, `mpi/handler-throws-under-llvms-unwinder` and `mpi/handler-throws-in-module`.

**Found by.** A tester of the MPI layer.
