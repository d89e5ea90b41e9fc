# Any user who could read a locked file could stop the job at a drain

**Symptom.** Another user repeated `flock(LOCK_SH | LOCK_NB)` on a rank's output, and got the lock while it passed between hosts. The job stopped with 125.

**Cause.** That of [the monitor](outside-reader-takes-lock.md).

**Fix.** The rank waits for the reader. This one takes the lock again a microsecond after it lets go, so after a second the new process tries without pauses.

One part is open. `flock(LOCK_EX)` needs no right to write either, and still stops the job. Its holder cannot be told from a second copy of the
program, which the lock is there to keep out, and no kernel can hand a lock over.
A process that takes the lock and releases it within the gap is not seen at all.

**Cost.** One busy core at the destination from the second second of such a wait, or one client's stream of lock requests at a file server.

**Test.** `security/stranger-takes-lock`. `test_a_process_that_may_only_read_takes_the_lock_exclusively` and `test_no_stranger_gets_the_lock_while_it_changes_hosts` are expected to fail.

**Found by.** The reviews of 0432b01.
