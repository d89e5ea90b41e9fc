# A result that is left in `$FERRY_SCRATCH` is lost

**Symptom.** A job without a `TMPDIR` writes its result to `$FERRY_SCRATCH`. Under 0.2.0 it ended up in the node's temporary directory. Now it is gone, with status 0 and no message.

**Cause.** Since [ferry makes no `TMPDIR`](../no-tmpdir.md), that directory is always in memory and ends with its rank.

**Fix.** At the rank's end a thread of the agent copies the regular files to a new directory in the rank's temporary directory, and names it. It writes through the keeper's root, so a moved rank's copies land in its store and go home. The keeper could have copied them, but only after the rank's last output had been sent. Each rank has a directory, since all ranks tend to use one name.

**Cost.** A program that leaves true scratch files there now leaves them in its temporary directory, as it would with `TMPDIR`.

**Test.** `earlier/scratch-of-old-release-loses-result`, `process/files-left-in-scratch`.

**Found by.** An independent tester (a model).
