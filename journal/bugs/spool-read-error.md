# Draining a node whose disk gave EIO crashed its agent

**Symptom.** A job without a launcher stopped with 125 and an internal error when the node with the failed disk was drained.

**Cause.** The move read the spool's file, and a check took a failed read for a bug.

**Fix.** The spool [needs no disk](spool-on-hung-disk.md).

**Cost.** See there.

**Test.** `disks/spool-read-error`.

**Found by.** The reviews of 0432b01.
