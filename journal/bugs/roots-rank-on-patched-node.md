# Root's rank could not leave a node that was patched while it was drained

**Symptom.** The drain named the new libm as a file that had changed during the job.

**Cause.** Where the kernel does not say who has changed a file, every change since the start of the job counted as the job's, unless the rank had come with a store.

**Fix.** The agent notes the times in which the job has no process on its node. A change within one is somebody else's.

**Cost.** None. The 256 longest such times are kept. A patch under a running rank still refuses the drain on such a mount.

**Test.** `operator/roots-rank-cannot-leave-patched-node`.

**Found by.** An independent tester (a model).
