# An attach during a cut loses signals

**Symptom.** After `ferry attach` on the other side of a cut, ranks stayed stopped for ever, or missed SIGUSR1 or SIGUSR2.

**Cause.** The job's signals had one count, so two launchers gave the same number to different signals. And `ferry attach` decided only at its start whether to continue the ranks.

**Fix.** Each launcher counts its own signals, and logs merge by launcher. A SIGSTOP or SIGCONT that arrives after a later launcher's is dropped, so all ranks end in the same state. A launcher continues the ranks whenever it hears that a predecessor has stopped them.

**Cost.** The tree's messages and a rank's state in a move have changed. Ranks on two sides of a cut can get two launchers' signals in different orders. A rank that moves again while signals from its last move are still queued, just as such a cut ends, can get the later launcher's in place of the earlier one's.

**Test.** `control/attach-in-cut-leaves-ranks-stopped`, `control/two-launchers-number-signals-alike`, `SignalLog.*`.

**Found by.** An independent tester (a model).

**Since.** Queued signals travel as a list, so none is taken for another (`control/queued-signal-of-earlier-launcher`, in which 0.3.0 gives one SIGUSR1 too few and one SIGUSR2 too many). The order on two sides of a cut is [a limit](../step-signals.md#what-cannot-be-done).
