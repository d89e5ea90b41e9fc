# A drain blamed the job's script for Slurm's step manager

**Symptom.** With `enable_stepmgr` under `salloc`, `ferry drain` said that the first node must stay on since it runs the job's script. It runs none.

**Cause.** Only the launcher knew the true reason. The job's description had one flag for both.

**Fix.** The description and the contact file say which node manages the steps.

**Cost.** One more field in each.

**Test.** `test_the_node_that_manages_the_steps_must_stay_on`.

**Found by.** A developer (a model), by reading.
