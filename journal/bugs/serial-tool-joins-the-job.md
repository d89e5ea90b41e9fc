# A tool that was to run alone joined the job

**Symptom.** A task farm ran a tool that is linked with MPI, without the variables `OMPI_*`, `PMI_*` and `PMIX_*`. The tools of two ranks became one world, and summed each other's data. The status was 0.

**Cause.** ferry's library takes a rank's identity from variables and a descriptor of its own, which the farm had left in place.

**Fix.** `MPI_Init` stops a job of several ranks with 125 if `PMI_FD` is gone, or under Open MPI `OMPI_COMM_WORLD_RANK`.

**Cost.** Such a job does not run, though it does under `mpirun`. Running the tool alone needs an endpoint without an agent, which was not tried. For the same reason a tool
fails if its rank has started MPI itself. A tool that lacks only `PMIX_*` still joins the job under Open MPI, since ferry sets no such variable whose absence it could see.

**Test.** `mpi/serial-tool-joins-the-job`. `mpi/serial-tool-of-a-rank-fails` is expected to fail.

**Found by.** An independent tester (a model).
