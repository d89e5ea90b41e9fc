# A moved rank misses what an outsider stores in a local file that the rank had closed

**Symptom.** A process of the job's script wrote through a mapping. After its move the rank read the old contents, with status 0.

**Cause.** Only open and mapped files are checked for other writers.

**Fix.** None. To check every file that travels [would let any other job in the same directory bar a drain](../store-in-a-move.md), as by its segments in `/dev/shm`.

**Cost.** None.

**Test.** `home/closed-file-mapped-at-home`, which is expected to fail.

**Found by.** An independent tester (a model).
