# Another rank got a lock that a mapping should have kept

**Symptom.** A rank called `flock` and `mmap`, moved, and closed the descriptor. The lock ended, although natively the mapping holds it.

**Cause.** The destination makes each mapping from a descriptor of its own. The kernel does not show which one the source used.

**Fix.** A rank that has a lock from `flock` or `F_OFD_SETLK` on a file that it maps is refused. A drain tries again, since the lock may pass. `--accept attributes` allows the move.

**Cost.** Such ranks moved before. SQLite maps its files but uses the locks of `F_SETLK`, and HDF5 uses `flock` but no mapping, so neither is refused.

**Test.** `limits/lock-through-mapping`, and `Locks.OneThatOnlyAMappingHoldsIsRefused`. [A lock that is taken later](lock-after-move-through-mapping.md) is still open.
