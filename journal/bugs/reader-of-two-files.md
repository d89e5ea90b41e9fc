# A reader of two locked files hung the job for good

**Symptom.** A rank held locks on two files. A process outside took a read lock on the second in the gap, and then waited for the first. The rank had
taken the first again, and waited for the second.

**Cause.** [The wait for a reader](outside-reader-takes-lock.md) kept the locks that it already had.

**Fix.** After a second of waiting, the process gives those up, and takes them again afterwards. The other ranks stay behind the fence meanwhile.

A reader that keeps the lock until the job does something, such as release another rank's lock, never leaves. So the wait has [a deadline](../lock-gap.md#the-deadline), at which the job stops.

**Cost.** During such a wait all of the process's exclusive locks are free for others.

**Test.** `test_a_reader_that_holds_one_file_and_waits_for_another_gets_it`. `test_a_reader_that_waits_for_another_ranks_lock_stops_the_job_at_the_deadline`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
