# A script that lost a node in its last run was COMPLETED

**Symptom.** The job that depended on it published old results.

**Cause.** Only a later launch cancelled the job.

**Fix.** A run that ends with 125 cancels the job if one of its roles is lost, unless the job has `--no-kill`.

**Cost.** The job is cancelled, where Slurm may have requeued it.

**Test.** `batch/dead-node-job-completes`.

**Found by.** An independent tester (a model).
