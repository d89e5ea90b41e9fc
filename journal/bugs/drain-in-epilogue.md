# No drain worked while a wrapper ran before or after the model

**Symptom.** After the model had exited, a drain failed with "the rank did not answer for 5 s". Before it had started, the drain
waited for `MPI_Init` until its timeout.

**Cause.** Every move waited for the rank's library to answer the flush, and no process had that library running.

**Fix.** The agent watches the MPI process, and a rank without one is frozen with no flush. If an MPI process starts or ends
during a move, the move is tried again. The agent reads the rank's socket once more in the freeze, so it cannot miss a start. An
order still waits 5 s for `MPI_Init`, since a program that is starting often holds something that cannot move.

**Cost.** Such a rank has no pre-copy, because it may execute another program at any time. Reports have a new stage, `mpi_ended`.

**Test.** `process/drain-in-prologue`, `process/drain-in-epilogue` and `process/drains-around-mpi`.

**Found by.** The reviews of 0432b01.
