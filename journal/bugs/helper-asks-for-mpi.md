# A tool without MPI found ferry's MPI_Init

**Symptom.** A serial tool tested a weak `MPI_Init`, and called it. The job stopped with 125, "has loaded no MPI library that has it".

**Cause.** ferry hid its wrappers only in a process that has an MPI.

**Fix.** In a process that starts without one, weak references to the wrappers are set to null.

**Still open.** `dlsym`, and a library that is loaded later, still find the wrappers. They must stay visible for an MPI that the program may load later, as Python does.
Hiding them only where no object imports `dlopen` was tried, and passed the case. But it stopped a host that loads its MPI and is built with Clang's AddressSanitizer, which defines `dlopen` in the program.

**Cost.** Each program without MPI goes through its relocations once as it starts.

**Test.** `mpi/helper-asks-for-mpi`. `mpi/helper-asks-dlsym-for-mpi` is expected to fail.

**Found by.** A tester of recent fixes.
