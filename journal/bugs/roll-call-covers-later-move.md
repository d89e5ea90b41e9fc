# A roll call counted for a rank that moved after it

**Symptom.** The root stopped a job just after a move, and said that the destination's agent had died with the rank. All hosts lived.

**Cause.** The root had heard of an earlier move only from its source, suspected a loss and called the roll. One node was slow to answer. Meanwhile a rank moved to a node that had answered already, and that source's report also came first. The suspicion thus never ended, and the late answer completed the roll call.

**Fix.** The root remembers which ranks were missing when its suspicion began. Any other starts the grace period and the roll call anew.

**Cost.** If hosts die one after another, the error can come half a second later for each.

**Test.** "a rank moves during a roll call" in `simulate regressions`.

**Found by.** The simulator. It was not seen on real agents.
