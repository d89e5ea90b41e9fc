# After a move a rank saw another disk

**Symptom.** A drain exited 0, and the job went on with missing, older or another rank's files.

**Cause.** ferry listed what a rank was known to need, in tables that forgot, and let all else differ. Nothing looked at the destination's own ranks.

**Fix.** The destination compares the local directories in which the rank works, and refuses a difference as `local-files`. Ranks that write to a
node's disk are neither parted nor joined.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** The cases `limits/late-input-*`, `limits/cap-removed-*` and the others of `@local-directories`; `test_local_directories.py`.

**Found by.** The reviews of 0432b01.
