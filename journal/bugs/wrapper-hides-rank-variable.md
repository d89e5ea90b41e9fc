# A wrapper that unset OMPI_COMM_WORLD_RANK ended the job

**Symptom.** It was refused at `MPI_Init`, as a tool that was to run alone. `mpirun` runs it.

**Cause.** fdb47ed9 went by that one variable.

**Fix.** There is no refusal while `OMPI_UNIVERSE_SIZE` is set.

**Cost.** None.

**Test.** `mpi/wrapper-hides-rank-variable`.

**Found by.** An independent tester (a model).
