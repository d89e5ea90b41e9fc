# A tender that died was not started again

**Symptom.** After `kill -9` of `ferry keep --tend`, a node that Slurm took between two runs ended the job.

**Cause.** Nothing watched that process.

**Fix.** It has a parent that starts it again. If both die, the next launch starts them. All that a tender knows is in the queue and in the script's notes.

**Cost.** One more idle process for each script.

**Test.** `test_a_tender_that_dies_is_started_again`.

**Found by.** An independent tester (a model).
