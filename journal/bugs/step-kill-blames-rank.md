# `scancel` of the agents' step was now and then blamed on a rank

**Symptom.** On busy CPUs, `control/step-cancelled` once ended with 137 and "killed by signal 9". The launcher first waited a minute for output.

**Cause.** Slurm kills a step's processes one by one, and an agent had time to report its rank's death. A launcher that knew an ending no longer looked whether the agents were gone.

**Fix.** Under Slurm, an agent lets half a second pass before it acts on a rank's SIGKILL. The launcher looks for agents as long as it awaits output.

**Cost.** Such a job ends half a second later.

**Test.** `control/step-cancelled`, which meets the race only by chance.

**Found by.** A run of the reproducers under load.
