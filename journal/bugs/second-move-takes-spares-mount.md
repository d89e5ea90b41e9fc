# A second move covered the group's files with the first spare's own mount

**Symptom.** A spare had a file system of its own at the job's directory, within a root. After a second drain the rank saw that empty directory in place of its own, and what it wrote went to that spare.

**Cause.** The copy hid the mount from the ranks, but the next departure searched the host's mounts, and made it a new root.

**Fix.** A directory within a stored root becomes a root, or is left out, only if the ranks see the host's own there.

**Cost.** None.

**Test.** `returns/second-move-takes-spares-inner-mount`.

**Found by.** An independent tester (a model).
