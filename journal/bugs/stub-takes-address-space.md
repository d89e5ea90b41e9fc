# The stub took 4 MiB of a rank's `ulimit -v`

**Symptom.** An allocation that had fitted failed after a drain.

**Cause.** The stub's workspace stayed mapped.

**Fix.** 260 KiB stay mapped. More is mapped only for a batch of calls that needs it. To unmap all of it would have cost every stop two more calls in each process.

**Cost.** Those 260 KiB still count. A batch has 909 calls, where it had 29,126.

**Test.** `state/stub-takes-address-space`.

**Found by.** An independent tester (a model).
