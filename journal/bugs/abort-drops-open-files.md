# `MPI_Abort` drops open files under MPICH

**Symptom.** A rank wrote its result with `fputs` and called `MPI_Abort` with code 0. The file had the result in 20 of 20 runs under MPICH's mpiexec, and in none under ferry.

**Cause.** MPICH sends its request to abort and then calls `exit`. ferry takes over inside that request, and never returns.

**Fix.** Before it reports the abort, the rank writes out C's streams and gfortran's units. A thread does so, so that a full pipe cannot keep the job from ending. At first, handlers of `atexit` and static destructors still did not run. Now [the rank then calls `exit`](../launchers-rules.md#mpi_abort), and has 2.5 s for them (`mpi/abort-runs-exit-handlers`).

**Cost.** An abort takes 2 s longer if a stream is stuck.

**Test.** `mpi/abort-drops-open-files` and `mpi/abort-drops-fortran-unit`. `mpi/abort-beside-stuck-stream` guards the time limit, and passed before too.

**Found by.** An independent tester (a model).
