# A job of root's copied other users' keys to the spare

**Symptom.** Root worked below a user's home on a local disk. That user's `.ssh` travelled into a store that only root can enter.

**Cause.** Only the job's own home was searched for credentials. 0670d2fc made more of other users' trees travel.

**Fix.** None. 2733173a tried this: Root's walk takes no entry of another user's that has a credential's name.
But a project's `.docker` or `.npmrc` then vanished from the moved rank's view without a word (`returns/roots-job-loses-project-files`, `returns/roots-job-loses-users-settings`). That is worse, so it is undone.

**Cost.** None.

**Test.** `returns/roots-job-carries-users-keys`, an expected failure.

**Found by.** An independent tester (a model).
