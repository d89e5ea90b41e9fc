# A kept copy knows nothing of later changes

**Symptom.** `ferry recover` brings back a restart file that a later run or the user had removed, with status 0. That takes a first node with a new disk, or a successor. Another job's outdated duplicate can get a name likewise. And a chain whose first nodes get SIGTERM keeps a whole copy for each run, until the spare is full.

**Cause.** A copy is compared with the directories of the machine that it left, and not with later jobs. 5efcf139 delivers the latest job first, which turned two coin tosses into certain failures, and ended a third. 9809a20a keeps copies where none was kept.

**Fix.** In part. [The receipt names the root](kept-copy-beside-restaged-restart.md), so a file that is removed after a delivery to a successor or a new disk stays away. For the rest none has been tried: a copy would have to learn what later jobs have removed. Both commits stay: without the second, the only copy went to a doomed node.

**Cost.** None.

**Test.** `returns/kept-copy-haunts-successor` and `returns/kept-copy-haunts-new-disk` pass. So do `returns/kept-copy-undoes-later-removal` and `returns/bystanders-kept-copy-gets-the-name`. `returns/kept-copies-after-sigterm-fill-spare` is an expected failure.

**Found by.** An independent tester (a model).

**Since then.** The first two are fixed. A later job's copy brings [the earlier receipts](../seals.md#a-copy-that-stays-is-inert) back with it, and a kept copy may replace a duplicate that another has restored.
