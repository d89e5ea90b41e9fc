# Closing all descriptors after MPI_Finalize ends the job

**Symptom.** The job stops with 125: "this rank has lost its agent". Under Open MPI and Intel MPI such a program succeeds. MPICH's
launcher ends it too.

**Cause.** ferry's thread serves the agent and the links until the process ends, and the program closes their descriptors.

**Fix.** None yet, and none has been tried. To ignore the error would be unsafe, since the thread would go on using numbers that
the program may have opened again. The library has to keep its own descriptors from `close`, as it keeps the agent's socket before
`MPI_Init`.

**Cost.** None.

**Test.** `test_a_rank_may_close_all_descriptors_after_mpi_finalize`, which is expected to fail.

**Found by.** A tester of the MPI layer.
