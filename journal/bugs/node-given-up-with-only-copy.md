# A node was given up with the only copy of the script's files

**Symptom.** A node whose tasks had ended, or on which a second step wrote after the model had left, was handed back or released. The next step started afresh or read old files, with status 0. If the ended tasks had written results, the drain was refused and a preemption lost them.

**Cause.** The lenders took "the ranks have left" for "the files have left". `--release-command` asked nobody, not even the user's other jobs.

**Fix.** One examination precedes every shrink, cancel and release. It finds other steps and jobs, and [looks at the disk](../given-up-machines.md#the-proof). Under `ferry sbatch` the carrier then moves what is left, also beside a run whose ranks there have exited. A drain no longer discards an exited group's copy whose first machine has gone.

**Cost.** About a second for each node that has disks of its own. Without `ferry sbatch` such a node stays in the job.

**Test.** `batch/node-given-back-after-its-tasks-ended`, `batch/preempted-after-its-tasks-ended`, `batch/host-released-under-other-job`, `user/slurms-side-step-loses-result`, `user/side-step-result-goes-to-leaving-node`, and `uncopied_files_test.cpp`.

**Found by.** An independent tester (a model).
