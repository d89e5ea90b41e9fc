# Draining a rank that hung within mmap ended the job

**Symptom.** A rank waited for a file server inside `mmap`. When its node was drained, the agent fell silent, and the job stopped
after the node timeout.

**Cause.** The event loop read the rank's counters from its memory. That needs the lock on the rank's address space, which the
rank held.

**Fix.** Another thread reads them. The loop waits for it, but only 0.5 s if it is blocked.

**Cost.** One short-lived thread for each reading.

**Test.** `control/rank-hangs-in-mmap`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
