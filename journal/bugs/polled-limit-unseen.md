# Under `OverMemoryKill`, a drain got the job killed because an agent did not know the limit

**Symptom.** Two ranks of 300 MiB met on a node with a limit of 500 MiB, and Slurm killed the step. The limit was the site's default and the job ran under `salloc`,
or `ferry undrain` had started the agent from a login shell.

**Cause.** An agent read only `SLURM_MEM_PER_NODE` and `SLURM_MEM_PER_CPU`, which it has in neither case.

**Fix.** A command that starts agents, and lacks those variables for the allocation, asks `scontrol show job`. It passes the limit on in variables of ferry's own, since srun would obey Slurm's.

An agent still counts only its own step, while Slurm also adds up all steps of the allocation on a node. No fix was tried for that. It needs a search of all the host's processes at each reading.

**Cost.** One more query, at such a launch or return.

**Test.** `control/default-memory-limit-under-salloc` and `control/returned-agent-lacks-memory-limit`. `control/two-jobs-under-polled-limit` is expected to fail.

**Found by.** A tester of the operator's commands.
