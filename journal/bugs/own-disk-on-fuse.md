# A node's own FUSE mount was taken to be shared

**Symptom.** Closed files stayed behind in silence.

**Cause.** Whatever was not of a known local type counted as shared.

**Fix.** One file of each such file system is noted, and the destination must show that it has the same, by inode numbers or times of change.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** `process/own-disk-on-fuse`.

**Found by.** The reviews of 0432b01.
