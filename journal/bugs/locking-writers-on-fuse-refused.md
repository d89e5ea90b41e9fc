# Ranks that wrote a FUSE file under locks were told that they had none

**Symptom.** Two ranks of a job on one node updated one file on bindfs, always under a lock. Each drain was refused, since they wrote it "without locks".

**Cause.** [Locks on FUSE no longer excuse two writers](lock-on-fuse-parted.md), and the refusal had kept its text.

**Fix.** The refusal names such locks too.

**Still open.** The drain is refused even if all the writers would go to one node. This check judges each rank alone, and has no groups as local sharing has. No fix was tried.

**Cost.** None.

**Test.** `process/locking-writers-are-told-why`. `process/locking-writers-drained-together` is expected to fail.

**Found by.** The audit.
