# With `SQUEUE_PARTITION` in the user's profile, a suspension ended the job

**Symptom.** The job ran in another partition. After `scontrol suspend` the launcher said that a node was lost, and its exit ended the allocation.

**Cause.** ferry's calls of `squeue` inherited the user's defaults, which `--all` does not undo. The empty answer counted as the end of the job's step.

**Fix.** `squeue`, `sinfo` and `scancel` run without the variables that begin with their own names.

**Cost.** None.

**Test.** `control/profile-filters-squeue`.

**Found by.** A tester of the operator's commands.
