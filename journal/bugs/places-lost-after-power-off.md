# A node that Slurm took after the job's end put ranks on each other's files

**Symptom.** A first node was drained and switched off, and Slurm set it DOWN only after that run. In the next run two ranks read each other's restart files, with status 0.

**Cause.** The order for later jobs was worked out at the job's end, from the nodes that were outside the allocation by then.

**Fix.** The job notes only its first nodes, its spares and who has whose files. The next launch works out the order from the nodes that are gone then. A node that comes back keeps its place.

**Cost.** None.

**Test.** `sites/places-lost-after-power-off`.

**Found by.** An independent tester (a model).
