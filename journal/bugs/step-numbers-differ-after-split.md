# The tasks of a step disagreed on its number, and step 0 was ferry's

**Symptom.** After the split, `$SLURM_STEP_ID` differed between nodes, so directories named after it got parts of two steps. `scancel $SLURM_JOB_ID.0` hit a step of ferry's, and the script hung.

**Cause.** Each allocation counts its own steps, and a rank got its agent's number. The step that cancels requests was started at every split.

**Fix.** All ranks get the number of the run's step in the script's allocation. The other step is started only once a request has to wait.

**Cost.** One more `squeue` for each launch. After a move, and with `--script-partition`, the numbers are unique but have gaps. A request of a job that is cancelled in the first 20 s of its split stays until it starts, and then ends by itself.

**Test.** `batch/tasks-disagree-on-step-id` and `batch/first-step-cannot-be-cancelled`.

**Found by.** An independent tester (a model).
