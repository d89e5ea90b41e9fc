# A move dropped a lock that a FUSE server held

**Symptom.** On a mount that passes locks to its server, the drain succeeded, and another process then got the rank's lock.

**Cause.** ferry finds locks in `/proc`, and the kernel lists none that it has passed on.

**Fix.** After a lock call on FUSE, the wrapper looks whether the kernel lists the lock. If not, it notes the file, and the move is refused with `attributes` while the rank has that open or mapped.
The first version missed a lock that only a mapping kept, and took a lock on a directory, which the kernel always keeps, to stand for the whole mount. A tester of recent fixes found both.

**Since replaced.** A rank that uses a writable FUSE mount now [needs `--accept fuse`](../file-servers.md). The notes are gone. They missed a lock from a raw system call or a static program, and nothing else shows whose a lock is. Asking the server was tried, with bindfs. `F_GETLK` does not see a `flock`, and gave the same
answer for a lock through the mount as for one at the server. A `flock` shows only to another `flock`, which names no holder, and would itself make other programs' attempts fail.

**Cost.** Moves on FUSE that were safe need the option too.

**Test.** `process/lock-at-fuse-server`, `directory-lock-hides-fuse-lock` and `fuse-lock-kept-by-mapping`, and `process/raw-lock-at-fuse-server`.

**Found by.** The fixer of [the locks that FUSE keeps within a node](lock-on-fuse-parted.md), by reading.
