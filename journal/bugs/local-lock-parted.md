# Ranks that shared only a lock or a named pipe were parted, or joined

**Symptom.** Two ranks took turns by `flock` on staged input, and after a drain both held the lock. Ranks of two nodes that each locked their own copy were joined, and one found it busy. Ranks that talked through a staged named pipe were parted, and hung. On FUSE, ranks were parted while their lock was free, and lost updates.

**Cause.** Only writes and removals kept ranks together or apart. On FUSE a lock counted only while it was held.

**Fix.** An exclusive lock on a local file, and opening a local named pipe for writing, count as changes of it. Ranks that have both used locks on one FUSE mount stay together, if either has used an exclusive one.

**Still open,** with no fix tried: on a file server, a closed named pipe does not keep ranks together (`process/fifo-on-server-parted`). A free FUSE lock did not keep them apart (`process/fuse-lock-joined-later`). A rank that uses a writable FUSE mount now [needs `--accept fuse`](../file-servers.md).

**Cost.** Such ranks need `--accept local-sharing` to be parted or joined. An exclusive lock takes a few more system calls.

**Test.** `process/local-lock-parted`, `process/local-lock-joined-later`, `process/fifo-parted`, `process/fuse-turns-parted`.

**Found by.** A tester of moves.
