# Ranks that wrote a FUSE file under locks were told that they had none

**Symptom.** Two ranks of a job on one node updated one file on bindfs, always under a lock. Each drain was refused, since they wrote it "without locks".

**Cause.** [Locks on FUSE no longer excuse two writers](lock-on-fuse-parted.md), and the refusal had kept its text.

**Fix.** The refusal names such locks too.

The drain was still refused if all the writers went to one node, since the check judged each rank alone. It now leaves out the ranks that commit together with the mover.

**Cost.** None.

**Test.** `process/locking-writers-are-told-why` and `process/locking-writers-drained-together`.

**Found by.** The audit.
