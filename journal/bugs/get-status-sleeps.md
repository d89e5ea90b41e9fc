# MPI_Request_get_status_all and its kin slept

**Symptom.** Under MPICH, three ranks on one core made 5,000 such calls each in 40 s.

**Cause.** These three calls of MPI 4.1 were not among those that ferry knows not to block, so it took a loop of them for one long wait.

**Fix.** They are wrapped like `MPI_Test`.

**Cost.** None measured.

**Test.** `mpi/get-status-sleeps`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
