# `opal_set_max_sys_limits` acts too late

**Symptom.** With `--mca opal_set_max_sys_limits stacksize:unlimited`, a Fortran program with large local arrays dies of SIGSEGV. It runs under `mpirun`.

**Cause.** Open MPI's daemon applies the parameter before it starts a rank. ferry only exports it, so it acts in `MPI_Init`.

**Fix.** None was tried. The agent would have to read the parameter and set the limits. A refusal would stop the jobs for which `MPI_Init` is early enough. A wrapper can run `ulimit -s unlimited`.

**Cost.** None.

**Test.** `mpi/stack-limit-by-parameter` is expected to fail.

**Found by.** An independent tester (a model).
