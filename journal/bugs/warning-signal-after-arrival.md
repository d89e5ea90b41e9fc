# A signal from Slurm reached a rank twice just after its move

**Symptom.** A signal went to every process of the job when the rank ran at its destination, and its old copy had yet to end. The rank counted two.

**Cause.** The source passes on what its copy has got, because a signal may have gone to that copy alone. The destination no longer saw which
signals the running rank took, so it could not leave out the repeat.

**Fix.** The rank's keeper blocks all signals, so it keeps each that goes to every process. The destination leaves out those that the keeper has
got since the rank began to run there.

**Still open.** Slurm does not signal all nodes at one instant. If it reaches the source before the move is over and the destination afterwards, the rank gets two.
The other order [no longer loses it](warning-signal-lost-by-move.md). The keeper also notes each number
only once, so the second of two such signals in one move can come twice.

In 673e52c9, a signal that the source's keeper had got too waited up to 10 s for the destination's keeper to get it. That was undone, because the keeper's pending bit can be of any age.
After one warning to the whole job, a signal to the rank alone passed for another. It was then merged with the next true warning and lost, or held a drain past its deadline.

An independent tester (a model) found those faults and the lost signal, and rejected this file's earlier claim that no fix is possible. The claim is withdrawn.

Each agent could count its signals, and the destination would then know that a repeat may be due. That does not stop the repeat, which Slurm sends to the process itself.
These ways were only reasoned about:

| Option | Why not |
|---|---|
| Keep the move from committing until the counts agree | A signal to one node never gets its repeat, and is often the reason for the drain. Each such drain would lose the whole wait |
| Trace the rank, and take the repeat away | A traced process is interrupted by signals that it ignores, and `sigwait` bypasses the tracer |
| Replace the handler until the repeat has come | After a signal to the source alone, this swallows the next true warning. The destination sees the same in both cases |

**Cost.** Two reads of the keeper's status, one of them in the freeze.

**Test.** `control/warning-signal-after-arrival`, `control/signal-long-after-warning`, `control/old-warning-delays-drain` and `control/signal-to-old-pid-after-arrival`. `control/warning-signal-late-at-destination`
and `control/warning-signal-after-old-copy` are expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.

**The tester's idea.** Each agent counts the scheduler's signals, with their times. If exactly one of the two agents has had a signal in the last 10 s, the move waits before its freeze, which loses no progress; a deadline caps that.
The counting was built, and has ended the lost signal. The wait was not built, as it would pass neither open case. In one the first signal comes in the freeze, and in the other the second comes only once the drain has ended.

**Since.** With [counts](../step-signals.md) both open cases pass under `proctrack/cgroup`. Where Slurm signals every process, the second passes, and the first is a limit.
