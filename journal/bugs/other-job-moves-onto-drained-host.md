# Another job's open spare did not count

**Symptom.** After the drain's exit 0, that job moved a rank there, and the reboot ended it.

**Cause.** Only ranks and files counted as a need.

**Fix.** The drain closes that spare in the other job too, and says so. The first fix only refused, which broke `control/drain-beside-silent-job`: a drain beside an idle spare has always succeeded. It also missed two more ways in which the other job opens the node by itself: only its roll, its health command or Slurm holds it, or it is about to bring the node back. Both count now.

**Cost.** The other job lacks that spare until a reboot or its own `ferry undrain`.

**Test.** `operator/other-job-moves-onto-drained-host`, `operator/other-job-has-closed-host-for-a-while`, `operator/other-job-returns-to-drained-host`.

**Found by.** An independent tester (a model).
