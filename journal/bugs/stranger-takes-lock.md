# Any user who could read a locked file could stop the job at a drain

**Symptom.** Another user repeated `flock(LOCK_SH | LOCK_NB)` on a rank's output, and got the lock while it passed between hosts. The job stopped with 125.

**Cause.** That of [the monitor](outside-reader-takes-lock.md).

**Fix.** The rank waits for the reader. This one takes the lock again a microsecond after it lets go, so after a second the new process tries without pauses.

`flock(LOCK_EX)` needs no right to write either, and still stopped the job. A process that took the lock and released it within the gap was not seen at all.
The lock now [passes through a shared one](../file-servers.md), which keeps both out.

**Cost.** One busy core at the destination from the second second of such a wait, or one client's stream of lock requests at a file server.

**Test.** `security/stranger-takes-lock`, and `-k stranger` in `tests/system/test_lock_gap.py` and `tests/lab`.

**Found by.** The reviews of 0432b01.
