# Agents without `squeue` take a suspended allocation for lost

**Symptom.** Slurm suspended a second allocation, and the job stopped after the node timeout.

**Cause.** The root asks `squeue` why nodes are silent, and a container may not have it.

**Fix.** None was tried. `ferry watch` runs outside the container, and could tell the root.

**Cost.** None.

**Test.** `control/suspended-without-squeue`, which is expected to fail.

**Found by.** The fixer of the suspended allocations, by reading.
