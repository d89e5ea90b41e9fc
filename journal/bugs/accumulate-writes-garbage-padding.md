# Sums of long doubles put bytes of ferry's stack into the window

**Symptom.** A dump of a window of long double complex numbers differed between runs and between placements.

**Cause.** The reduction copied a whole temporary, with its padding.

**Fix.** Only the 10 bytes of each value are stored.

**Cost.** None.

**Test.** `mpi/accumulate-writes-garbage-padding`.

**Found by.** The reviews of 0432b01.
