# Output stays in a second allocation if Slurm's controller is down at the job's end

**Symptom.** The status is 0, and the output is on a node that the script cannot reach.

**Cause.** A failed `squeue` counts as no node being outside the first allocation.

**Fix.** None yet; none has been tried. Each node's report has its allocation, so Slurm need not be asked.

**Cost.** None.

**Test.** `sites/controller-down-at-the-end`, an expected failure.

**Found by.** An independent tester (a model).
