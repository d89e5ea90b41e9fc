# Ranks lacked the variables that Slurm sets on each node

**Symptom.** A site's TaskProlog exported a scratch directory. Under `salloc` the ranks lacked the variable, and all worked in one shared directory. Under `sbatch` all had the batch node's value.

**Cause.** The ranks' environment was the launcher's. The prolog's output went to the agent, which is the step's task.

**Fix.** The step's command carries a digest of each of its variables. What an agent has with another digest, the node has set. Its ranks get that, except what describes the agents' step, and the settings of MPI and of the dynamic linker.
Hydra's own values, and Open MPI's from `-x`, outrank the node's. The first version let the node win on the batch node too. There Open MPI's `mpirun` starts the ranks itself, so a script's own value must stay.
A move takes `TMPDIR` and the names of credentials from the same environment.

**Cost.** About 13 bytes in the agent's environment for each variable. `SLURM_STEP_ID` is hidden while MPI starts.

**Test.** `sites/task-prolog-sets-nothing`, `sites/task-prolog-differs-by-node`. No test has GPUs or a SPANK plugin.

**Found by.** An independent tester (a model).

**Logins.** An agent that a remote shell has started adds the variables that the job lacks (`launchers/variables-of-the-login`). That login ends once the agent listens, and with it what `SSH_AUTH_SOCK` or `XDG_RUNTIME_DIR` name, so those are left out.

**What is left.** A variable that both the login and the launcher have gets the launcher's value, as under Hydra; under `mpirun` it gets the login's. With `--export=NONE`, a variable that the prolog sets to the value that the script already has cannot be told from the script's, and is left out.
