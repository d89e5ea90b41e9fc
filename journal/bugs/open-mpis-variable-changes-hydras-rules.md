# A variable of Open MPI changes Hydra's rules

**Symptom.** With `OMPI_MCA_rmaps_base_oversubscribe` exported and MPICH on `PATH`, the `mpiexec` stand-in started 3 ranks for Hydra's 1, or refused the line.

**Cause.** Such variables became `--mca` words in front of the line, and so counted when ferry chose whose line it is.

**Fix.** They are read before the line, and take no part in that choice. Under Hydra's rules they are not read at all (`launchers/open-mpis-variables-under-hydra`).

**Cost.** None.

**Test.** `mpi/open-mpis-variable-changes-hydras-rules`.

**Found by.** An independent tester (a model).
