# MPI_Session_finalize waited for an unrelated buffered send

**Symptom.** A rank hung if it ended a session while its `MPI_Bsend` on `MPI_COMM_WORLD` was not yet received.

**Cause.** The call waited for ferry's copies on all communicators.

**Fix.** It waits only if the library ends with that session.

**Cost.** None.

**Test.** `mpi/session-end-waits-for-bsend`.

**Found by.** An independent tester (a model).
