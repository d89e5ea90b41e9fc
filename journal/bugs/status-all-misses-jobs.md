# `ferry status --all` missed a job, or showed it empty

**Symptoms.** Root's command said that no job is running beside that of a user whose home is read-only, or whose `FERRY_HOME` is relative. After an upgrade it listed the older release's jobs with no ranks and no nodes.

**Causes.** It ran the user's inquiry with `FERRY_HOME` always set, so the fall-back to `/var/tmp` was never tried, and in `/`. And it asked each job with its own release, which older agents refuse.

**Fix.** The inquiry gets the `HOME` or the `FERRY_HOME` that the user's process has, and a relative one is resolved by that process's directory. A job of another release is summarized by its kept copy. The inner command names the job, so two releases cannot ask each other in a circle.

**Tests.** `dying/status-all-misses-read-only-home`, and `tools/status-all-after-upgrade` with `OLD_FERRY`.

**Found by.** Independent testers (models).
