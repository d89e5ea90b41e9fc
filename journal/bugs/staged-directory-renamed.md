# Staged directories and links came back

**Symptom.** After a move, what the rank had renamed or removed was there again.

**Cause.** Only regular files had notes of their originals.

**Fix.** The destination compares the local directories in which the rank works, and refuses a difference as `local-files`.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** `process/staged-directory-renamed`, `process/staged-link-removed`.

**Found by.** The reviews of 0432b01.
