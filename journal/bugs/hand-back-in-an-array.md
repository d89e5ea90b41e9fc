# `--hand-back` failed for the array task that has the array's own id

**Symptom.** Slurm refused to shrink the job, so a drained node stayed in the allocation.

**Cause.** The last task of an array to start has the array's id as its `SLURM_JOB_ID`. `scontrol` and `squeue` take that id for
all tasks of the array.

**Fix.** Inside such a task, ferry names the allocation as `ID_TASK`.

**Cost.** None.

**Test.** `test_the_task_that_has_the_id_of_its_array_hands_back_a_node`.

**Found by.** A tester of operations.
