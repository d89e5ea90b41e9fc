# Another job's open spare did not count

**Symptom.** After the drain's exit 0, that job moved a rank there, and the reboot ended it.

**Cause.** Only ranks and files counted as a need.

**Fix.** An open spare counts too. That first fix missed two more ways in which the other job opens the node by itself: only its roll, its health command or Slurm holds it, or it is about to bring the node back. Both count now. Draining it unasked was considered and dropped, since nothing would open it again.

**Cost.** Where jobs share spares, each needs a drain, or `--here`.

**Test.** `operator/other-job-moves-onto-drained-host`, `operator/other-job-has-closed-host-for-a-while`, `operator/other-job-returns-to-drained-host`.

**Found by.** An independent tester (a model).
