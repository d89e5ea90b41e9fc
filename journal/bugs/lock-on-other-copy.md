# A lock on the destination's own copy of a file ended the job

**Symptom.** A rank held a lock on its node's copy of a file, and a process at the destination held one on that node's copy. The drain ended the job with 125, or kept the rank frozen.

**Cause.** The destination took any failed attempt to lock for the source's doing, and put the lock off until after the commit.

**Fix.** A lock names the file system that keeps it, if that is within one host. If the destination has another such file system there, the holder is not the source, and the move is refused.

**Cost.** The image of a lock has one more field.

**Test.** `process/local-lock-joined`, `process/fuse-lock-joined`, `process/spare-has-reader`.

**Found by.** A tester of moves.
