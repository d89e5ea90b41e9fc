# Each rank's MPI_Wtime began at its own first call

**Symptom.** Under Intel MPI, whose `MPI_WTIME_IS_GLOBAL` is true, a message seemed to arrive 3 s before it was sent. No move was needed.

**Cause.** ferry has its own `MPI_Wtime`, on the clock that moves with the rank. It counted from the rank's first call.

**Fix.** It counts from the job's start, which the launcher puts in the environment. Ranks then agree as well as their nodes' clocks did at each one's first call.

**Cost.** One more variable, `FERRY_WTIME_ORIGIN`.

**Test.** `mpi/wtime-not-global`.

**Found by.** A tester of the MPI layer.
