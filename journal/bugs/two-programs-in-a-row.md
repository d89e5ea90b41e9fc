# A wrapper's second MPI program stopped the job

**Symptom.** `sh -c './prepare && ./model'` ended with 125. It had run before, and runs under Open MPI 5's `mpirun`. The launchers of Open MPI 4, MPICH and
Intel MPI fail it.

**Cause.** Since [last-ack-lost](last-ack-lost.md) a rank whose MPI process had ended counted as exited for good, so a second start was refused. Before that, nothing
had kept the two programs' messages apart.

**Fix.** An agent numbers a rank's MPI programs, and a call carries its caller's number. A call for a later program waits, and one for an earlier program
is told that the peer has exited. Each message from the agent names the process that it is for, so a program drops what the last one has left in the socket.
A rank that exits while others wait for its next program stops the job, as one does that never calls `MPI_Init`.

**Cost.** A call, a rank's report, its state in a move and the agent's messages to a rank each have a new field. A second start still stops the job if the first
program has not called `MPI_Finalize`, or its process still runs.

**Test.** `mpi/two-programs-in-a-row`, `process/second-mpi-program`, `process/second-program-of-one-rank` and `Receiving.AdmitsACallOnlyToTheCallersMpiProgram`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
