# An older file under an output's name counted as that output

**Symptom.** Another job's return restored its old duplicate of a restart file, or a prolog copied the first one over it. The job ended with 0, and its own version was deleted.

**Cause.** For an agent that had stayed, the plan asked only whether the name existed. For a new one, it trusted any file with the same time of birth.

**Fix.** The group's version goes only if the node's extends it, or is later or in the same inode on a disk that the job has had all along. Otherwise both are kept.

**Cost.** A script that replaces the job's output with a new file of an older date while the job runs gets 125 and both versions.

**Test.** `returns/two-jobs-and-a-cleaner` and `restart-staged-again`.

**Found by.** An independent tester (a model).
