# A rank that left the node which serves the job's directory got a private copy of it

**Symptom.** Rank 0 moved off a head node and synced a file. Rank 1 went on reading the old one, and the status was 0.

**Cause.** At the source the directory is on a local disk, so it travelled.

**Fix.** The destination names its new stores in its answer to the first pass. If the source finds one in its own root, both see one directory, and the move is refused with the cure, `--same-everywhere`. The type of the destination's mount would not prove that, since a node without a disk has its own `/tmp` on a file server.

**Cost.** The refusal comes after the first pass, and a dry run does not find it.

**Test.** `sites/file-server-is-a-node`.

**Found by.** An independent tester (a model).
