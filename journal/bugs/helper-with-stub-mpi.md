# A serial tool with a stub of MPI could not run in a rank

**Symptom.** A tool that is linked to sequential MUMPS's `libmpiseq` failed as a rank's child. Run by a wrapper before the model, it stopped the job with 125.

**Cause.** The preloaded `MPI_Init` took any definition behind it for an MPI, so the tool tried to join the job as the rank.

**Fix.** In a process without `PMPI_Init`, which every true MPI has, `MPI_Init` and `MPI_Finalize` go straight to the stub.
At first a stub in the rank's own command was still refused, and with it a tool that replaced its wrapper by `exec`. [Both now run](../who-is-the-rank.md#stubs), as under `mpirun`.

**Cost.** One lookup of a symbol.

**Test.** `mpi/helper-with-stub-mpi`, `mpi/stub-tool-started-by-exec`, `mpi/stub-in-ranks-own-command` and `mpi/helper-asks-dlsym-for-mpi`.

**Found by.** A tester of the MPI layer.
