# A wrapper that unset OMPI_COMM_WORLD_RANK ended the job

**Symptom.** It was refused at `MPI_Init`, as a tool that was to run alone. `mpirun` runs it.

**Cause.** fdb47ed9 went by that one variable.

**Fix.** There is no refusal while `OMPI_COMM_WORLD_SIZE` is set. At first that was `OMPI_UNIVERSE_SIZE`, which some farms leave to their tools, so these joined the job again (`mpi/serial-tool-keeps-some-variables`).

**Cost.** None.

**Test.** `mpi/wrapper-hides-rank-variable`.

**Found by.** An independent tester (a model).
