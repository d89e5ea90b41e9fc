# Another user who can read a locked file holds a moving rank up

**Symptom.** A reader gets the lock [while it changes hosts](outside-reader-takes-lock.md), and the rank stays frozen until the reader lets go.

**Cause.** No kernel hands a lock from one open file to another.

**Attempts.** Each was tried 100 times in a program of its own, with `flock` on one local file, against another user who had it open and polled for a shared lock.

| Handover | The reader got the lock |
|---|---|
| Through a shared lock, as now | 100 |
| The destination waits in the kernel before the source lets go | 100. A waiter is only woken, and tries again |
| Mode 600 during the move | 100. An open descriptor keeps its rights |
| A write lease during the move | 100. It gives `EAGAIN` while anybody else has the file open |

Three more were only reasoned about. A limit on the wait can only end the job. To run on under a shared lock lets a true reader see half-written data. To refuse files that others can read would bar every HDF5 output of mode 644. The wait now has [a deadline](../lock-gap.md#the-deadline) all the same, since a job that stops says why and one that hangs does not.

**Test.** `test_a_reader_that_waits_for_another_ranks_lock_stops_the_job_at_the_deadline`.

**Found by.** Not recorded. The manual stated it as a limit.
