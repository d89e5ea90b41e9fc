# CPU time in `/proc` starts again after a move

**Symptom.** A rank's user time in `/proc/PID/stat` was 100 ticks before a drain, and 0 after it.

**Cause.** The rank is a new process. The preloaded library adds the earlier time to the C library's calls, but not to the text of `/proc`, a `SIGCHLD` or a static program's calls.

**No fix is possible** for all of these, since no call sets a process's CPU time. Nothing shows at the move whether a rank will ask, so a refusal would bar every move.
Rewriting the text for the C library's `open` was not tried.

**Test.** None. This is [a limit](../harmless-changes.md).

**Found by.** A review of the manual.
