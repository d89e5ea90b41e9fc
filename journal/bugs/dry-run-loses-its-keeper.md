# An agent looped for ever when an arrival's keeper died

**Symptom.** A dry run never ended, and the node could not be drained.

**Cause.** The booking of disk space looked upwards for a directory that exists. Without the keeper even `/` is missing.

**Fix.** The search ends at `/`, and the move fails.

**Cost.** None.

**Test.** `records/dry-run-loses-its-keeper`. It holds the move before its files. With the fix taken out, it failed 3 times in 3.

**Found by.** An independent tester (a model).
