# MPI that was started through its library's handle crashed, or blamed something else

**Symptom.** A script called `MPI_Init` through ctypes, with no move. Intel MPI died of SIGSEGV, and MPICH and Open MPI 5 failed with errors of their own. Under Open MPI 4 ferry blamed libfabric.

**Cause.** `dlsym` on a handle looks in that library alone, so none of ferry's wrappers is called.

**Fix.** The job stops with 125 and an error that names the cause and the manual, once such an MPI turns to its launcher. It cannot go on: the program's other calls would miss their wrappers too.

**Still open.** Under `RTLD_DEEPBIND` the MPI's calls to the C library miss ferry as well. ferry could refuse the `dlopen`, but would then stop programs that never start that MPI.
Open MPI 5 fails with its own error. A check in ferry's `PMIx_Init` was tried, but the library gives up before that, at the settings that are meant for series 4.

**Cost.** None.

**Test.** `mpi/mpi-by-handle`. `mpi/mpi-behind-deepbind` and `mpi/open-mpi-5-by-handle` are expected to fail.

**Found by.** A tester of the MPI layer.
