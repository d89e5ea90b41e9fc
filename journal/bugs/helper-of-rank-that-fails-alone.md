# Under MPICH, a background command was killed when its rank failed after MPI_Finalize

**Symptom.** `mpiexec` lets the command finish. ferry killed it after 5 s, and said so.

**Cause.** Every failure began those 5 s, also one that does not end the job.

**Fix.** Only a failure that ends the job begins them.

**Cost.** None.

**Test.** `test_every_mpi.py -k background_command_of`.

**Found by.** A tester of recent fixes.
