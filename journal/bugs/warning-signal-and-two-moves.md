# A rank that moved twice got a job's signal twice

**Symptom.** A signal reached a rank, which then moved to a spare and back. When the signal reached the spare, the rank got it again.

**Cause.** All that a destination had had before the rank came [counted as missed](warning-signal-lost-by-move.md).

**Fix.** A node tells of no signal for a rank that came to it in the last minute. Leaving out only what a returning rank had got here would not cover a third node.

**Cost.** A rank that moves twice in a minute can miss the signal, as in 0.2.0.

**Test.** `control/warning-signal-and-two-moves`.

**Found by.** An independent tester (a model).

**Since.** [Counts](../step-signals.md) have replaced this rule and its gaps. The cases now run under real Slurm, and `control/warning-signal-after-two-moves` has two moves and a source that is gone.
