# Slurm killed a drained job that used 80% of `--mem`

**Symptom.** With `OverMemoryKill` and no control group, a default drain ended with "exceeded memory limit, being killed".

**Cause.** ferry knew only `/proc/meminfo` and control groups, so it saw the whole machine as free. Slurm adds up resident sizes,
in which a snapshot counts, and a twin counts twice.

**Fix.** The launcher asks `scontrol show config` whether Slurm polls. If it does, or does not answer, each agent takes
`SLURM_MEM_PER_NODE` or `SLURM_MEM_PER_CPU` as a limit on the resident sizes of its step, at both ends of a move. A twin
is booked with its rank's size a second time. Elsewhere that sum is no limit, and would refuse moves for shared pages.

**Cost.** One more query at the launch, and a field in the job's spec.

**Test.** `memory/slurm-over-memory-kill`, with real Slurm daemons.

**Found by.** The reviews of 0432b01.
