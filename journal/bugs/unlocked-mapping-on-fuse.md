# A rank that has unlocked a mapped file on FUSE cannot move

**Symptom.** It had locked, mapped, unlocked and closed the file. Its drain is refused until it unmaps that.

**Cause.** [The note of a lock at the server](lock-at-fuse-server.md) outlasts the unlock.

**Fix.** None was tried. `--accept attributes` moves the rank.

**Cost.** None.

**Test.** `process/unlocked-mapping-on-fuse`. The note that caused this is gone. A rank that uses a writable FUSE mount now [needs `--accept fuse`](../file-servers.md).

**Found by.** A tester of recent fixes.
