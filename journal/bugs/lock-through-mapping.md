# Another rank got a lock that a mapping should have kept

**Symptom.** A rank called `flock` and `mmap`, moved, and closed the descriptor. The lock ended, although natively the mapping holds it.

**Cause.** The destination makes each mapping from a descriptor of its own. The kernel does not show which one the source used.

**Fix.** A mapping is [made from the same descriptor again](lock-after-move-through-mapping.md). If ferry cannot find out which that is, a lock from `flock` or `F_OFD_SETLK` on the file refuses the move. A drain tries again, since the lock may pass. `--accept attributes` allows the move.

**Cost.** Those few ranks moved before.

**Test.** `limits/lock-through-mapping`, and `Locks.OneThatOnlyAMappingHoldsIsRefused`.

**Found by.** The reviews of 0432b01.
