# Open MPI's variables for hosts and the remote shell were ignored in silence

**Symptom.** With `PRTE_MCA_prte_default_hostfile`, all ranks ran on the launch host. `OMPI_MCA_plm_rsh_agent` had no effect and no note.

**Cause.** Variables were read, or noted, from two short lists.

**Fix.** Both are read, under the names of both series. Any other variable for mapping, binding or the remote shell gets a note, by its prefix.

Passing every variable as `--mca` was the other choice. That would make a line of Hydra's look like Open MPI's, and turn notes into refusals.

**Cost.** None.

**Test.** `control/default-host-file-of-open-mpi-5`, `control/remote-shell-in-variable`.

**Found by.** An independent tester (a model).
