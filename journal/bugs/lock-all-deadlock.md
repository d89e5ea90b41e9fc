# MPI_Win_lock_all deadlocked with a rank that took two exclusive locks

**Symptom.** A reader within `MPI_Win_lock_all` had touched rank 1. A writer locked rank 0 and waited for rank 1. The reader then touched
rank 0, and both waited for ever. The program ends under all four MPIs' own launchers.

**Cause.** The call locked each target only at its first access.

**Fix.** The call returns with all its locks. To ask every rank would open a link for every pair, so a window's rank 0 keeps a register.
While no rank has wanted an exclusive lock, a reader only enters its count there. Each writer registers once, and waits until that count is 0.
Later readers ask every rank at once, and wait for busy locks in the order of the ranks. One that has waited 100 ms for a lock gives all back and
begins again, with more patience each time, so writers may take their locks in any order. A first version waited for all locks at once. It met
writers in rank order so often that a step of 16 ranks took up to 59 s; it now takes up to 0.22 s.

**Cost.** Without `MPI_MODE_NOCHECK`, the call and its end each ask rank 0, or every rank in a window that has had an exclusive lock. A rank's first
exclusive lock in a window asks rank 0. Orders have four new kinds.

**Test.** `mpi/lock-all-deadlock`, and `test_locks_exclude_and_end_in_any_order`.

**Found by.** The reviews of 0432b01.
