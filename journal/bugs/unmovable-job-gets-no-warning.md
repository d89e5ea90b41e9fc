# Ranks that cannot move get no warning of a preemption

**Symptom.** Under `sbatch` they saved a checkpoint upon SIGTERM or the job's `--signal`. Under `ferry sbatch` they got neither, and were killed.

**Cause.** A member's agent ignores the SIGTERM that begins a grace time, and the job was warned only while no successor ran.

**Fix.** `ferry watch` notes a drain that has failed. `next_warning()` then gives the job its own signal, and later SIGTERM.

**Cost.** The ranks have half of the grace time, or a quarter for SIGTERM after a signal of their own. The first half is left for another try.

**Tests.** `batch/unmovable-job-gets-no-warning` and `NextWarning.RanksThatCannotLeaveGetWhatSlurmWouldSend`.

**Found by.** An independent tester (a model).
