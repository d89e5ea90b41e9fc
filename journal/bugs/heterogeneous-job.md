# A heterogeneous job was taken for its first component

**Symptom.** In a job with `#SBATCH hetjob`, `ferry srun A : B` put B on a node of the first component, with status 0 and no note.

**Cause.** ferry read only `SLURM_JOB_NODELIST`.

**Fix.** It reads each component's variables, and starts its agents in [a step for each component](../launchers-rules.md#heterogeneous-jobs).

**Cost.** Such a job cannot hand nodes back.

**Test.** `launchers/heterogeneous-job`, `launchers/heterogeneous-job-moves`.

**Found by.** A model that checked ferry's assumptions against Slurm's sources.
