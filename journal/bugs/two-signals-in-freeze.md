# Signals during a freeze reached the rank only once in all

**Symptom.** Four SIGUSR1 went to the launcher, a second apart. The rank that was moving counted one.

**Cause.** The agent kept all four and sent them back to back, so the kernel merged them.

**Fix.** A queue for each rank sends a held signal once the last of its number is no longer pending, and 250 ms have passed. What it still has at the next move travels along. A rank that blocks the signal for 3 s gets the rest at once, as it would have merged them anyway.

**Cost.** Each repeat of a held signal comes 250 ms later than the one before.

**Test.** `control/two-signals-in-freeze`. On busy CPUs it once passed without the fix.

**Found by.** An independent tester (a model).
