# A gone node's old file replaced the spare's newer one

**Symptom.** An earlier step had advanced a restart file on the spare. After a hand-back, the gone node's untouched copy took its name, with status 0.

**Cause.** Since 6835e0f8 each file of the heir's from before the job counted as staged input.

**Fix.** A file that is newer than the gone node's keeps its name.

**Cost.** Input that differs between nodes, and was staged later on the heir, stays the heir's. Both are kept.

**Test.** `sites/heir-loses-its-own-restart`. `Home.AnHeirsEarlierFilesGiveWayUnderTheGroupsNames` had demanded the bug. It now has an older file that gives way, and a newer one that stays.

**Found by.** An independent tester (a model).
