# After a warning by SIGTERM, ferry stop waited for the site's KillWait

**Symptom.** A job survived `scancel --signal=TERM` at a site with a long `KillWait`. A `ferry stop` within that time failed after 60 s, and the ranks ran on.

**Cause.** Since 856df1e6 any SIGTERM of Slurm's gives the ranks that much time, whatever ends the job.

**Fix.** After `ferry stop` they have 30 s from that signal, as before.

**Cost.** None.

**Test.** `control/stop-after-warning-signal`.

**Found by.** An independent tester (a model).
