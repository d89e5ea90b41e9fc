# The launcher erased the records of stores that it had not heard of

**Symptom.** After a blackout just as `ferry attach` began, a destination's death just after the commit, or a killed holder with a root that only the drain had named, `ferry recover` exited 0 beside the old restart file.

**Cause.** The launcher took its own table of holders for the whole truth, searched only the launch's directories, and removed all writers' records.

**Fix.** Both ends of a move note the copy before the commit, with each store's path. The launcher merges all logs with the reports, and removes them only if no store is open.

**Cost.** A synced append in `$FERRY_HOME` at each end, beside the copy.

**Test.** `records/attach-before-blackout`, `records/destination-dies-after-commit`, `returns/local-dir-of-a-drain`, `returns/store-in-roots-tmpdir`.

**Found by.** An independent tester (a model).
