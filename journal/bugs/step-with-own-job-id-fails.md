# A step that named its own job failed, and a read-only variable ended a script

**Symptom.** After the split, Slurm refused `srun --jobid $SLURM_JOB_ID`. And with `set -e`, a script that had a read-only `name` ended in silence when it changed its `PATH`.

**Cause.** The stand-in left every line with `--jobid` to Slurm. The function that mends `PATH` had local variables with common names.

**Fix.** The job's own id changes nothing. The variables have ferry's prefix.

**Cost.** None.

**Test.** `batch/step-with-own-job-id-fails` and `batch/read-only-variable-ends-script`.

**Found by.** An independent tester (a model).
