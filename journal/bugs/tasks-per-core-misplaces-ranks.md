# With --ntasks-per-core, two ranks shared a core beside an idle one

**Symptom.** Slurm gave three cores on one node and one on another. Its `srun` started three tasks and one, and ferry's two and two.

**Cause.** ferry trusted `$SLURM_TASKS_PER_NODE`, which counts threads as room.

**Fix.** For `srun`, ferry asks how many CPUs a core has, and gives what a node's cores cannot hold to the others.

**Cost.** One `sinfo` for each launch of a job with that option.

**Test.** `clients/tasks-per-core-misplaces-ranks`.

**Found by.** An independent tester (a model).
