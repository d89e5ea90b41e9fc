# Ranks with locks on FUSE piled up on one node

**Symptom.** Each rank held a lock on its own file. Drains without a spare joined them, and they could never spread out again.

**Cause.** [The fix](lock-on-fuse-parted.md) that keeps such ranks together also held for ranks that had begun on different nodes.

**Fix.** It holds only for ranks that began on one node. The others' locks never excluded each other.

**Cost.** None.

**Test.** `process/fuse-locks-spread-out`.

**Found by.** The audit.
