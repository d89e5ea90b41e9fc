# A job of root's copied other users' keys to the spare

**Symptom.** Root worked below a user's home on a local disk. That user's `.ssh` travelled into a store that only root can enter.

**Cause.** Only the job's own home was searched for credentials. 0670d2fc made more of other users' trees travel.

**Fix.** Another user's directory at or above the working directory counts as a home if it has `.ssh`, `.gnupg` or `.aws`. Its credentials stay, and the ranks see the destination's.
Earlier, 2733173a tried this: Root's walk takes no entry of another user's that has a credential's name.
But a project's `.docker` or `.npmrc` then vanished from the moved rank's view without a word (`returns/roots-job-loses-project-files`, `returns/roots-job-loses-users-settings`). That is worse, so it is undone.

**Cost.** A home with none of the three is not recognised. The name server is not asked, since it may hang.

**Test.** `returns/roots-job-carries-users-keys`.

**Found by.** An independent tester (a model).
