# `opal_set_max_sys_limits` acts too late

**Symptom.** With `--mca opal_set_max_sys_limits stacksize:unlimited`, a Fortran program with large local arrays dies of SIGSEGV. It runs under `mpirun`.

**Cause.** Open MPI's daemon applies the parameter before it starts a rank. ferry only exports it, so it acts in `MPI_Init`.

**Fix.** Under Open MPI 4's rules the launcher reads the parameter, and the keeper sets the soft limits before it executes the program. Open MPI 5's daemon does not apply it, so there it still acts in `MPI_Init`.

**Cost.** None.

**Test.** `mpi/stack-limit-by-parameter`.

**Found by.** An independent tester (a model).
