# Signals during a freeze reached the rank only once in all

**Symptom.** Four SIGUSR1 went to the launcher, a second apart. The rank that was moving counted one.

**Cause.** The agent kept all four and sent them back to back, so the kernel merged them.

**Fix.** A queue for each rank sends a held signal once the last of its number is no longer pending, and up to 250 ms have passed. What it still has at the next move travels along. A rank that blocks the signal for 6 s gets the rest at once, as it would have merged them anyway.

The first version always paused for 250 ms, and so never caught up with ten signals a second (`control/signals-lag-for-ever`). The pause now shrinks, to empty the queue in 3 s.

**Cost.** After a move that has held repeats back, signals can be 3 s late.

**Test.** `control/two-signals-in-freeze`. On busy CPUs it once passed without the fix.

**Found by.** An independent tester (a model).
