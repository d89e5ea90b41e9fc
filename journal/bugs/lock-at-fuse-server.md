# A move dropped a lock that a FUSE server held

**Symptom.** On a mount that passes locks to its server, the drain succeeded, and another process then got the rank's lock.

**Cause.** ferry finds locks in `/proc`, and the kernel lists none that it has passed on.

**Fix.** After a lock call on FUSE, the wrapper looks whether the kernel lists the lock. If not, it notes the file, and the move is refused with `attributes` while the rank has that open or mapped.
The first version missed a lock that only a mapping kept, and took a lock on a directory, which the kernel always keeps, to stand for the whole mount. A tester of recent fixes found both.

**Still open.** A lock from a raw system call or a static program leaves no note, and nothing else shows whose it is. Asking the server was tried, with bindfs. `F_GETLK` does not see a `flock`, and gave the same
answer for a lock through the mount as for one at the server. A `flock` shows only to another `flock`, which names no holder, and would itself make other programs' attempts fail.
So a probe would refuse every rank that reads a file which anybody has locked. A wrapper of `syscall` would pass the test, and miss static programs and the instruction itself.

**Cost.** One more `statx` for each lock call, and about eight more calls on such a mount. The refusal also holds after an unlock, until the file is closed. So a rank that keeps an HDF5 file open there needs
`HDF5_USE_FILE_LOCKING=FALSE` or the `--accept`. A rank does not move while it waits for its first lock on a FUSE mount.

**Test.** `process/lock-at-fuse-server`, `directory-lock-hides-fuse-lock` and `fuse-lock-kept-by-mapping`. `process/raw-lock-at-fuse-server` is expected to fail.

**Found by.** The fixer of [the locks that FUSE keeps within a node](lock-on-fuse-parted.md), by reading.
