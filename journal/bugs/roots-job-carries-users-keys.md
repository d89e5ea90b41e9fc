# A job of root's copied other users' keys to the spare

**Symptom.** Root worked below a user's home on a local disk. That user's `.ssh` travelled into a store that only root can enter.

**Cause.** Only the job's own home was searched for credentials. 0670d2fc made more of other users' trees travel.

**Fix.** Root's walk takes no entry of another user's that has a credential's name.

**Cost.** A moved rank of root's does not see that entry.

**Test.** `returns/roots-job-carries-users-keys`.

**Found by.** An independent tester (a model).
