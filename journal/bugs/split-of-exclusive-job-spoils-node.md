# The split of an exclusive job left a node that Slurm would not use

**Symptom.** After an owner had preempted a node of such a job, the node was idle, but no exclusive job started there. In an exclusive partition the owner itself never got it.

**Cause.** Slurm miscounts a node that an exclusive job has given up. [An earlier fix](requests-lack-terms.md) only kept the requests from being exclusive.

**Fix.** An exclusive job stays whole. The first plan was to do that only under Slurm 22.05, but both cases fail under 24.11 too.

**Cost.** Such a job is protected only with `--script-partition`, which never shrinks.

**Test.** `batch/preempted-exclusive-job-spoils-node`, `batch/owner-never-gets-node-of-exclusive-partition` and `JobFacts.*`.

**Found by.** An independent tester (a model).
