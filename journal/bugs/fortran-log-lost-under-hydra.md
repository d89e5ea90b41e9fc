# A Fortran log is lost when a job of MPICH fails

**Symptom.** With `sh -c './model >log'`, printed lines were lost when another rank crashed.

**Cause.** Hydra sets `GFORTRAN_UNBUFFERED_PRECONNECTED=y`, and ferry did not.

**Fix.** ferry sets it under Hydra's rules, unless the user has.

**Cost.** Each `print` to a file is a system call, as under Hydra.

**Test.** `mpi/fortran-log-lost-under-hydra`.

**Found by.** An independent tester (a model).
