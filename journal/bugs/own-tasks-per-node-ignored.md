# A script's own SLURM_TASKS_PER_NODE was ignored

**Symptom.** After `ferry slurm-env`, a line that set one task for each node started four on each.

**Cause.** The copy of the original variable always won.

**Fix.** The script's counts win if they differ from the original ones of the remaining nodes. A gone node counts as the last of them.

**Cost.** None.

**Test.** `sites/own-tasks-per-node-ignored`.

**Found by.** An independent tester (a model).
