# An OpenMP rank died on a node with other CPU numbers

**Symptom.** With `OMP_PROC_BIND` and cpusets, the next new thread after a drain failed with `EINVAL`, and the job ended.

**Cause.** The runtime binds threads by the numbers that it read at its start.

**Fix.** If a binding fails, and names a CPU of an earlier host, the thread gets the rank's present CPUs. To translate every number was rejected: nothing tells whether the program has read it before the move or after.

**Cost.** Such a thread is not pinned to one CPU. Where the old numbers are valid, a new thread can still land on another rank's core. Static programs are not covered.

**Test.** `state/openmp-on-other-cpus`.

**Found by.** An independent tester (a model).
