# A tool that was to run alone joined the job

**Symptom.** A task farm ran a tool that is linked with MPI, without the variables `OMPI_*`, `PMI_*` and `PMIX_*`. The tools of two ranks became one world, and summed each other's data. The status was 0.

**Cause.** ferry's library takes a rank's identity from variables and a descriptor of its own, which the farm had left in place.

**Fix.** At first `MPI_Init` stopped such a job with 125, and missed a tool that lacked only `PMIX_*`. Now [the tool runs alone](../who-is-the-rank.md), past ferry's wrappers.

**Cost.** One more variable in each rank. A rank may be unable to move while such a tool has sockets of its own.

**Test.** `mpi/serial-tool-joins-the-job`, `mpi/serial-tool-of-a-rank-fails`, `mpi/tool-lacks-only-pmix` and `mpi/serial-tool-uses-wrapped-calls`.

**Found by.** An independent tester (a model).
