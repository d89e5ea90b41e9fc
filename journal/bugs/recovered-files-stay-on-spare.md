# Recovered files stayed on the spare, where another rank found them

**Symptom.** Rank 1's files got their names on a spare, and `ferry recover` later brought them home. When that spare became the heir of rank 0's node, rank 0 found rank 1's files beside its own.

**Cause.** Nothing recorded the names that a store had given on its holder.

**Fix.** When a settled store has gone home for good, its holder lists those names. A later group that gets its names there removes the listed files that it lacks in its directories, if they are unchanged. Nothing is listed if somebody had gone on working among them. To remove them at the return would have taken them from a script that still reads them. A first version renamed them, but a pattern such as `restart.*` still matched. The cost is one small file for each root in `$FERRY_HOME/spent`.

**Test.** `tools/recovered-files-stay-on-spare`, and `Home.AnHeirLosesOnlySpentNamesThatAreUnchanged`.

**Found by.** An independent tester (a model).

A second tester found that the first form also removed an empty directory which the user had made, since a name in it had changed its time. A directory now counts only if it was made during that job (`tools/heir-loses-users-directory`).
It also overlooked a later run that had only added files at the top of the root, and then took that run's input away. The root's own time now counts too, so after any change there nothing is removed (`tools/heir-loses-files-of-live-place`).
