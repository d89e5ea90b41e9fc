# Wrappers lack `PMIX_RANK`

**Symptom.** With `sh -c './model >result.$PMIX_RANK'`, all ranks wrote one file, with status 0.

**Cause.** The `mpirun` of Open MPI 4 and 5 sets that variable, and ferry did not.

**Fix.** Ranks get it under Open MPI's rules. They get no `PMIX_NAMESPACE`, by which libraries recognise a server. Hydra's rules leave it out, as Hydra does. A job that a rank submits loses it, unless a PMIx server has started that job.

**Cost.** None.

**Test.** `mpi/wrapper-lacks-pmix-rank`.

**Found by.** An independent tester (a model).
