# A drain parted a rank from the files of a neighbour that had exited

**Symptom.** Two ranks left their parts in the job's `TMPDIR`, on their node's disk. Rank 1 ended, and rank 0 was drained. Its script then collected only one part, and the job ended with 0.
The drain did exit 1 for `exited-files`, but after the move.

**Cause.** Only ranks with a process counted as neighbours.

**Fix.** The source lists the local files of its exited ranks that no running rank takes along. A destination that does not see them refuses, unless `exited-files` is accepted.

**Cost.** The other ranks stay on such a node until the user moves those files away or accepts their loss. The description of a rank's files changed.

**Test.** `process/parted-from-exited-neighbour`.

**Found by.** A tester of the moves of files.
