# A rank could not start a step with srun

**Symptom.** A driver rank runs `srun --overlap ./program`. The step ends with 125, for a closed descriptor 113.

**Cause.** The step inherits ferry's library and variables. `is_in_other_job` compares only the ids of jobs of Slurm, PBS and LSF, so it misses a new step, and a job of Grid Engine or Flux.

**Fix.** The step's id is compared too. That alone would drop `PMI_FD` and `PMI_RANK` as ferry's, although srun has set them anew. So the step keeps all `PMI_*` if it has `PMI_JOBID`, which ferry never sets.
Jobs of Grid Engine and Flux are still missed.

**Cost.** None.

**Test.** `sites/srun-within-a-rank`.

**Found by.** An independent tester (a model).
