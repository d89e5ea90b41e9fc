# A library that tested for MPI in its constructor crashed later

**Symptom.** A serial tool's library tested a weak `MPI_Init` in a static initialiser, and called it later. The job ended with 139. A library that tested `MPI_Session_init` found it under Open MPI 4.

**Cause.** ferry [cleared such references](helper-asks-for-mpi.md) in its own constructor, which runs after those of the program's libraries.

**Fix.** `libferry.so` defines `__gmon_start__`, which each object calls before its constructors. The first call clears the references. A program that is built for gprof has its own, and keeps the old order.

**Cost.** One more exported name.

**Test.** `mpi/library-asks-for-mpi-early` and `mpi/library-asks-for-new-call-early`.

**Found by.** A tester of recent fixes.
