# MPI_Bsend_init in a session after MPI_Finalize used a stale communicator

**Symptom.** Under MPICH the job ended with "Message truncated" or a crash. No move was needed.

**Cause.** ferry's persistent requests share a communicator that it splits from `MPI_COMM_SELF`. It kept the handle after `MPI_Finalize`, and MPICH gave that number to the program's next communicator.

**Fix.** After `MPI_Finalize`, ferry makes its communicator as it does in a program that has only sessions.

**Cost.** A call of `MPI_Finalized` in each `MPI_Bsend_init`.

**Test.** `mpi/bsend-init-after-finalize`.

**Found by.** A tester of the MPI layer.
