# `SLURM_EXACT` gave the agents' step the memory of one task

**Symptom.** With `SLURM_EXACT` or `SLURM_EXCLUSIVE` set, `--mem-per-cpu` and enforced limits, Slurm killed a job that `srun` ran.

**Cause.** The agents' `srun` read those variables, and its step has one task on each node.

**Fix.** The step's command unsets both. `SLURM_THREADS_PER_CORE`, `SLURM_HINT` and `SLURM_NTASKS_PER_CORE` were tried too, on nodes with one thread a core, and leave the step whole.

**Cost.** None.

**Test.** `sites/exact-steps-limit-the-agent`.

**Found by.** An independent tester (a model).
