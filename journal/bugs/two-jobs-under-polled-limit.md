# Slurm killed two jobs that were drained onto one spare

**Symptom.** With `OverMemoryKill` and `--mem=500`, two jobs of one allocation each moved 300 MiB to one node. Slurm killed both.

**Cause.** Slurm holds the sum of a node's steps against the limit. The destination counted only its own step.

**Fix.** A booking subtracts what the tasks of the allocation's other steps use on that node. It finds them by the title of their `slurmstepd`, so it misses them if `/proc` hides root's processes.

**Cost.** At such sites, one scan of `/proc` for each measurement of a move, on a worker.

**Test.** `control/two-jobs-under-polled-limit`.

**Found by.** An independent tester (a model).
