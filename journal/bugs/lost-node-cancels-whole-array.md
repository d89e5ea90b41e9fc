# One lost node cancels a whole array

**Symptom.** The last job of an array lost a node, and its next launch cancelled the healthy jobs of the array too.

**Cause.** That job has the array's own id, which `scancel` takes for all of them. One caller of `end_allocations()` passed it as it was.

**Fix.** `end_allocations()` itself names each job by `job_argument()`.

**Cost.** None.

**Test.** `batch/lost-node-cancels-whole-array`.

**Found by.** An independent tester (a model).
