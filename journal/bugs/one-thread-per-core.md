# Slurm killed a job that uses one thread of each core

**Symptom.** Under `OverMemoryKill` and `--hint=nomultithread`, a drain put two ranks on one node, and Slurm killed the job for its memory.

**Cause.** Agents multiplied the limit per CPU by all threads of the job's cores. Slurm gives memory only for those in use.

**Fix.** The launcher takes the limit from the details of `scontrol show job`. If the nodes' limits differ, it works out one for each thread.

**Cost.** One more call of `scontrol` in a launch with a limit per CPU. Where limits differ and Slurm counts only cores as CPUs, ferry assumes too little, and may refuse a move.

**Test.** `control/one-thread-per-core`, `control/cores-as-cpus-halve-limit`.

**Found by.** A tester of recent fixes.
