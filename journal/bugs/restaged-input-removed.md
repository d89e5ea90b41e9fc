# A rank's removal took input that was staged again

**Symptom.** A moved rank removed its input, and the script staged it again on the first node. The new files were gone when the job ended, with status 0.

**Cause.** A file with equal contents counted as the one that had left.

**Fix.** A file of another identity that was made during the job stays, and ferry says so. Any other file that was written again is removed only if that is known to have come before the rank's removal. Otherwise it stays, with status 125 ([ties](../ties.md)).

A wider fix (c2091068) was undone. It kept each file with another identity or time, also after a kill. But times do not say whether the staging or the rank's removal came first. After a prolog's copy or a `touch`, used-up tasks stayed, and the next run did them again with status 0 (`returns/used-input-stays-after-prolog`, `returns/used-input-stays-after-touch`).

**Cost.** A `touch` after the removal gives 125. Each store has up to 512 inotify watches.

**Test.** `home/restaged-input-removed`, `home/restaged-in-place`, `home/restaged-with-its-times`, `returns/restaged-after-kill` and its kin.

**Found by.** An independent tester (a model).
