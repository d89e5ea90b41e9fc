# A job of root's was refused for a temporary file that it had removed again

**Symptom.** The drain named a file outside the roots that no longer existed.

**Cause.** The watch recorded only that the name had changed, which might have been the removal of staged input.

**Fix.** It also records whether the job began by making the name. fanotify merges the events of one process, so a removal may have come first. The destination therefore checks that its directory has no name that the source lacks.

**Cost.** None. The refusal stays if the destination has further names there, after more than 16 names in one directory, and on mounts that cannot be watched.

**Test.** `process/root-removes-own-temporary-file`.

**Found by.** An independent tester (a model).
