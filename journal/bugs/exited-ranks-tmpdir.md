# "May lose power" was said of a node with what an exited rank had left in its TMPDIR

**Symptom.** A rank left its result in the `TMPDIR` that ferry had supplied, and exited. A drain of its node exited with 0, and
had not even synced the file.

**Cause.** Files in that directory have no notes, since it moves as a whole. At the rank's end they go to the node's temporary
directory, where nobody looked for them.

**Fix.** The keeper notes each tree that it puts there, and a drain waits for the keeper before it reads an exited rank's notes.

**Cost.** Such a drain needs `--accept exited-files`, also for files that the rank has only forgotten to remove. A keeper that
has not ended after 20 s [fails the drain](exited-ranks-tmpdir-hangs.md).

**Test.** `limits/exited-ranks-tmpdir`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
