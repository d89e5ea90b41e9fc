# A marker from before the drain stayed beside files of two checkpoints

**Symptom.** The ranks removed `done` and began to replace their restart files. The first node got each new file, and kept the old marker. For the same reason `cp -u` there skipped input that the ranks had removed, and the return then removed it.

**Cause.** Only the removal of a copy under a new name went ahead.

**Fix.** [The removal of a file that has left goes ahead too](../early-removals.md).

**Cost.** One walk through the list of files that left, in each look that finds a change. The removed files keep their room at home until the return, as before.

**Test.** `files/marker-from-before-the-drain`, `files/input-is-staged-again-by-update`, `files/other-job-brings-old-marker-back`, `files/slow-cleaner-passes-for-rank`, `files/lost-store-leaves-removed-input`.

**Found by.** A second reader (a model).
