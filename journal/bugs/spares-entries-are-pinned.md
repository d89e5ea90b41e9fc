# A moved rank misses input that is replaced on its present node

**Symptom.** Root renewed a file at the top of a shared root by a rename, on all nodes. The moved rank still read the old one.

**Cause.** Each of the destination's own entries is shown by a bind mount that is made at the arrival. It keeps the old file, and nothing follows later names.

**Fix.** None has been tried. The agent would have to watch those directories and mount anew in each rank.

**Cost.** None.

**Test.** `returns/staged-input-renewed-on-spare`, which is expected to fail.

**Found by.** An independent tester (a model).
