# Ranks that cannot move get no warning of a preemption

**Symptom.** Under `sbatch` they saved a checkpoint upon SIGTERM or the job's `--signal`. Under `ferry sbatch` they got neither, and were killed.

**Cause.** A member's agent ignores the SIGTERM that begins a grace time, and the job was warned only while no successor ran.

**Fix.** A drain counts as refused if it has failed, or has had a machine and no move for a quarter of the notice. `next_warning()` then gives the job its own signal, and later SIGTERM.
The first version waited for the drain's end. But a drain with a deadline tries to its last moment, so the signal came 3 s after the grace time, and the case passed only while Slurm was late too. The second read the history, which has no refusal until then either.

**Cost.** The ranks have half of the grace time, or a quarter for SIGTERM after a signal of their own. The first half is left for another try.

**Tests.** `batch/unmovable-job-gets-no-warning` and `NextWarning.RanksThatCannotLeaveGetWhatSlurmWouldSend`.

**Found by.** An independent tester (a model).
