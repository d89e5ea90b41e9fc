# Files took the names of another job's on a successor

**Symptom.** After `ferry replace`, a job's files took the names of a running job's on the new machine, which then read them.

**Cause.** Only a holder that settled a store asked whether another job used the names.

**Fix.** A successor asks too, and refuses the store, which waits for `ferry recover`.

**Cost.** The first job then ends with 125, even if the files are equal. A refuge under Slurm does not ask, since its refusal would leave the only copy outside the allocation.

**Test.** `returns/successor-runs-another-job`.

**Found by.** An independent tester (a model).
