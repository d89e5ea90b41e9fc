# `ferry attach` ended a job that ran under `sbatch`

**Symptom.** The batch log ended with "another launcher has taken the job over". Slurm then killed the ranks.

**Cause.** The replaced launcher exited, and with it the script and the allocation. So did one that could not write its output.

**Fix.** Inside the job's allocation, a launcher that steps down stays until no agent answers and Slurm no longer lists their step.

**Cost.** The script goes on up to 5 s after the job's end, with 125. A script can no longer attach again by itself after a write error, and signals to the waiting command do not reach the ranks.

**Test.** `control/attach-kills-batch-job`.

**Found by.** A tester of the operator's commands.
