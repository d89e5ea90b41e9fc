# A shrink lifts an array's limit, and fails the array

**Symptom.** With `--array=1-3%1`, all three segments of a run began at once under `ferry sbatch`, and the run ended at step 100 and not 300, with status 0. A job with `afterok` on an array never ran. One DRAIN did the same under plain `sbatch` with `hand-back = true`.

**Cause.** Slurm books a shrink as the end of the job and the start of a new one. The array counts that end, as one without success, and starts its next job.

**Fix.** `scheduler::shrink()`, which every shrink passes, asks Slurm whether the job is an array's, and refuses if it is. The variables would not do: a job inherits them from the array that has submitted it, and `ferry watch` may run outside the job. The callers say why the nodes stay.
A dependency on the later jobs was tried in place of that. It kept `%1`, but `afterok` was still never met, on Slurm 22.05 and 24.11.

**Cost.** A preemption ends a job of an array, as under `sbatch`, and a drained node of one is paid for until the job ends. `--script-partition` needs no shrink, and still protects an array.

**Tests.** `reports/array-limit-is-ignored`, `reports/array-dependency-is-never-met`, `reports/hand-back-starts-next-segment`, and `test_the_task_that_has_the_id_of_its_array_keeps_its_nodes`.

**Found by.** An independent tester (a model).
