# MPI that was started through its library's handle crashed, or blamed something else

**Symptom.** A script called `MPI_Init` through ctypes, with no move. Intel MPI died of SIGSEGV, and MPICH and Open MPI 5 failed with errors of their own. Under Open MPI 4 ferry blamed libfabric.

**Cause.** `dlsym` on a handle looks in that library alone, so none of ferry's wrappers is called.

**Fix.** The job stops with 125 and an error that names the cause and the manual, once such an MPI turns to its launcher. It cannot go on: the program's other calls would miss their wrappers too.

Under `RTLD_DEEPBIND` the MPI's calls to the C library missed ferry as well. Refusing the `dlopen` would stop programs that never start that MPI. So ferry binds the library's `write` and `PMIx_Init` to its own when it is loaded.
For Open MPI 5, a check in `PMIx_Init` alone failed: the library gave up before that, at a setting that is meant for series 4. ferry now removes that setting when the library is loaded.

**Cost.** None.

**Test.** `mpi/mpi-by-handle`, `mpi/mpi-behind-deepbind` and `mpi/open-mpi-5-by-handle`.

**Found by.** A tester of the MPI layer.
