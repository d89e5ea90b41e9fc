# Output that waited for a launcher could exceed Slurm's `--mem`

**Symptom.** With `OverMemoryKill` and no control group, a node kept 50 MB of output although the job had 130 of its 200 MiB in use.

**Cause.** The spool's bound followed only the machine's and the control groups' free memory.

**Fix.** It uses the same gauge as a move, which knows [that limit](slurm-over-memory-kill.md).

**Cost.** Under such a limit, an agent that keeps output reads its processes' sizes once in each tick.

**Test.** `memory/spool-within-slurms-limit`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
