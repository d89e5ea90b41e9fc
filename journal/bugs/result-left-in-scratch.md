# A result that is left in `$FERRY_SCRATCH` is lost

**Symptom.** A job without a `TMPDIR` writes its result to `$FERRY_SCRATCH`. Under 0.2.0 it ended up in the node's temporary directory. Now it is gone, with status 0 and no message.

**Cause.** Since [ferry makes no `TMPDIR`](../no-tmpdir.md), that directory is always in memory and ends with its rank.

**Fix.** None was tried. The keeper would have to copy the files out at the rank's end, and they would have to go home after a move.

**Cost.** None.

**Test.** `earlier/scratch-of-old-release-loses-result` is expected to fail.

**Found by.** An independent tester (a model).
