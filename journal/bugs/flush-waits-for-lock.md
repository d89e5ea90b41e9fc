# MPI_Win_flush_all waited for another thread's lock

**Symptom.** One thread waited in `MPI_Win_lock`. Another flushed the window, and would then have told the holder to unlock. The job hung under all four MPIs.
Under their own launchers it ends.

**Cause.** A request for a lock is an open order until it is answered, and a flush waited for all open orders.

**Fix.** Such requests are numbered after every flush. Only the thread that asks waits for the answer.

**Cost.** None measured.

**Test.** `test_a_flush_does_not_wait_for_the_lock_that_another_thread_asks_for`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
