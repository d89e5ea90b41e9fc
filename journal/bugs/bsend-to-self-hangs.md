# Many buffered sends on MPI_COMM_SELF hung under MPICH

**Symptom.** A rank hung in 22,000 calls of `MPI_Bsend` on `MPI_COMM_SELF`, although its buffer had room for all. Under `mpiexec` it ends.

**Cause.** ferry counted 1 KiB for each copy, and waits for older sends to end once its copies are above their bound. On a communicator of one rank
MPICH ends no send before its receive.

**Fix.** On such a communicator a copy counts for less than `MPI_BSEND_OVERHEAD`. Messages that fit the attached buffer then fit the bound.

**Cost.** One call of `MPI_Comm_size` for each buffered send.

**Test.** `mpi/bsend-to-self-hangs`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
