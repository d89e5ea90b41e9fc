# A colleague ended a job by renaming a directory on the spare

**Symptom.** The job worked below a colleague's project directory. After a drain she renamed that on the spare. The job ended with 125, and `ferry recover` did not find its files.

**Cause.** The check for damage and the return reached the store by its path.

**Fix.** An agent holds a descriptor of each store that another user could rename, and [the guarded walk](../guarded-paths.md) begins there. The paths stay as they are in messages and records, which is what had spoken against descriptors.

**Cost.** One descriptor for each such store. The record still has the old path, so `ferry recover` after a kill needs the directory back. A further move may be refused.

**Test.** `tools/colleague-renames-directory-on-spare`.

**Found by.** An independent tester (a model).
