# A simulated roll is never complete

**Symptom.** In `simulate rolls 939 1`, every repetition of the roll gives up on node 1 or 4, long after the last fault.

**Cause.** Not known. The seed has failed since rolls use holds.

**Fix.** None yet. `make verify` expects this seed to fail in this way.

**Cost.** None.

**Test.** `simulate rolls 939 1`.

**Found by.** The simulator.
