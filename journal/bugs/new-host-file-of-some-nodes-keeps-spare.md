# A new host file of some nodes left the heir empty

**Symptom.** "rank 1 reads part 0" after a hand-back, with status 0.

**Cause.** Only a list of all remaining nodes was completed. In another, the heir counted as the spare.

**Fix.** The list [stands for the earlier line's](gone-spare-reorders-new-host-file.md).

**Cost.** None.

**Test.** `sites/new-host-file-of-some-nodes-keeps-spare`.

**Found by.** An independent tester (a model).
