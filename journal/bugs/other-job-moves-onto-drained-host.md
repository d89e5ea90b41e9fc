# Another job's open spare did not count

**Symptom.** After the drain's exit 0, that job moved a rank there, and the reboot ended it.

**Cause.** Only ranks and files counted as a need.

**Fix.** An open spare counts too. Draining it unasked was considered and dropped, since nothing would open it again.

**Cost.** Where jobs share spares, each needs a drain, or `--here`.

**Test.** `operator/other-job-moves-onto-drained-host`.

**Found by.** An independent tester (a model).
