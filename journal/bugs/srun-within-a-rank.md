# A rank cannot start a step with srun

**Symptom.** A driver rank runs `srun --overlap ./program`. The step ends with 125, for a closed descriptor 113.

**Cause.** The step inherits ferry's library and variables. `is_in_other_job` compares only the ids of jobs of Slurm, PBS and LSF, so it misses a new step, and a job of Grid Engine or Flux.

**Fix.** None was tried. Comparing the step's id is not enough: the step would then drop `PMI_FD` and `PMI_RANK` as ferry's, although srun has set them anew.

**Cost.** None.

**Test.** `sites/srun-within-a-rank` is expected to fail.

**Found by.** An independent tester (a model).
