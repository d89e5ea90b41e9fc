# A job of root's is refused for a temporary file that it has removed again

**Symptom.** The drain names a file outside the roots that no longer exists.

**Cause.** The watch records only that the name has changed, which may have been the removal of staged input.

**Fix.** None. 5c4af337 let a name pass that the job had made and that was gone. It was undone, since an independent tester (a model) showed three harms.
A log that had been rotated stayed behind, a write through a removed hard link was lost, and the spare could lack the directory (`process/root-log-is-rotated`, `process/root-writes-through-removed-link`, `process/root-temporary-files-where-spare-has-no-directory`).

**Cost.** None.

**Test.** `process/root-removes-own-temporary-file`, an expected failure.

**Found by.** An independent tester (a model).
