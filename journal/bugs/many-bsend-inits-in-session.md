# A program of sessions aborted at about 2,000 persistent buffered sends

**Symptom.** Under MPICH, `MPI_Bsend_init` failed with "Too many communicators".

**Cause.** Without `MPI_COMM_SELF`, ferry made a communicator of one for each such request.

**Fix.** The requests on one communicator share one.

**Cost.** None.

**Test.** `mpi/many-bsend-inits-in-session`.

**Found by.** A tester of the fixes.
