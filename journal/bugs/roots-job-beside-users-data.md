# One file of root's in a user's large directory failed each drain

**Symptom.** Root had left an index beside 30,000 files of a user's. The drain of a job of root's aborted with "Too many open files".

**Cause.** Since 0670d2fc that directory travels as a shared one, in which each other name takes a mount.

**Fix.** Root carries such a directory whole if over 1,000 names would stay. A `__pycache__` does not make it travel.

**Cost.** That data travels, unless `--same-everywhere` names it.

**Test.** `returns/roots-job-beside-users-data`.

**Found by.** An independent tester (a model).

**Still open.** Such a directory travels even if the job does not use it, and can fill the spare (`returns/roots-job-carries-crowded-input`).
