# A run's end cancelled the borrowed node that another run used

**Symptom.** The other run died.

**Cause.** The run that had asked for a node ended it without a look at its steps. So did a run whose join had failed.

**Fix.** Both leave a member alone that has another step, and the last run ends it.

**Cost.** One question to Slurm for each member.

**Test.** `batch/ended-run-cancels-others-node`.

**Found by.** An independent tester (a model).
