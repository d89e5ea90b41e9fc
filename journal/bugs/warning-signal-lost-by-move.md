# A rank that moved between two nodes' signals got none

**Symptom.** A signal to every process of the job reached a rank's destination before the move, and its source after it. The rank missed the warning.

**Cause.** Only the old copy collected signals for the rank, and it had ended.

**Fix.** Each agent notes when it last had each signal. It tells of a new one to the destinations of the ranks that have left in the last minute. A destination sends it to the rank
if it has had that signal itself before the rank came, and not since.

Two simpler rules were rejected. Comparing counts since the launch fails for good after one signal to a single node, or a new agent. Sending a rank all that its destination has had would
kill it for a SIGHUP that was meant for the spare alone. So both agents must have had the signal, and the destination's counts as the one of the source's that is nearest in time.

**Still open.** The signal is lost if the source's agent has gone by then, or the rank has [moved twice in a minute](warning-signal-and-two-moves.md), has no handler for it or does not run yet, or the move has passed on another signal. SIGINT and SIGTERM are not covered, since agents act on them.
Two separate signals of one number, to the destination alone and then to the source alone, [pass for one to the job](signal-to-agents-kills-moved-rank.md). The opposite order [still gives two](warning-signal-after-arrival.md).

**Cost.** A new message, sent for each signal and each rank that has lately left.

**Test.** `control/warning-signal-late-at-source`. `control/warning-signals-around-move` has the signals that must not be passed on.

**Found by.** An independent tester (a model).

**Since.** [Counts](../step-signals.md) have replaced this rule and its gaps. The cases now run under real Slurm, and `control/warning-signal-after-two-moves` has two moves and a source that is gone.
