# Slurm killed a job that uses one thread of each core

**Symptom.** Under `OverMemoryKill` and `--hint=nomultithread`, a drain put two ranks on one node, and Slurm killed the job for its memory.

**Cause.** Agents multiplied the limit per CPU by all threads of the job's cores. Slurm gives memory only for those in use.

**Fix.** The launcher works out the limit per CPU from the details of `scontrol show job`.

**Cost.** One more call of `scontrol` in a launch with a limit per CPU.

**Test.** `control/one-thread-per-core`.

**Found by.** A tester of recent fixes.
