# A signal for all of a user's scripts ended a split job

**Symptom.** `scancel --batch --signal=USR1 --user=NAME` cancelled the job.

**Cause.** The signal reached the scripts that keep the other nodes too, and ended them.

**Fix.** They ignore the signals that are meant for a job. SIGTERM ends one only if the queue shows that its allocation is ending, or if Slurm does not answer.

**Cost.** One `squeue` at the end of each such allocation.

**Test.** `batch/signal-to-all-scripts-cancels-job`.

**Found by.** An independent tester (a model).
