# An aborted replay doubled the rank's memory for the rest of the job

**Symptom.** A rank that waited for its disk when a replay was aborted kept the snapshot and the log, and its next move carried
them as its own memory.

**Cause.** Only the move knew of the buffers, and it gave up at the first stop that failed.

**Fix.** The agent remembers the buffers with the rank. It unmaps them when the rank's next move begins, and at the latest in that
move's freeze.

**Cost.** If no move follows, the buffers stay mapped. The kernel may still drop the snapshot's pages.

**Test.** `memory/snapshot-stays-after-slow-disk`.

**Found by.** The reviews of 0432b01.
