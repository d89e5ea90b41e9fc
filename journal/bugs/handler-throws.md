# An exception from an error handler aborted the rank

**Symptom.** With no move, a C++ program's handler threw in `MPI_Put` or `MPI_Bsend`. Under `mpirun` the program catches that.

**Cause.** libferry.so has a private copy of GCC's unwinder. The system's copy called it for a wrapper's clean-ups, and it aborted: it fills its table of registers only when it begins an unwinding itself.

**Fix.** `MPI_Init` makes it fill that table. The two copies have the same layout of a frame's context. LLVM's unwinder has another, and is not covered.

**Cost.** None.

**Test.** `mpi/handler-throws`.

**Found by.** A tester of the MPI layer.
