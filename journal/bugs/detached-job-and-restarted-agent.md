# A detached job's files waited for `ferry attach`

**Symptom.** If a drained first node's standing agent had restarted, the files stayed on the spare, and `ferry recover` exited 1. Release 0.2.0 brought them home.

**Cause.** A first node that does not serve the job takes a store only on a command's word, and `ferry recover` left a job alone that waited for its launcher.

**Fix.** `ferry recover` also serves a job whose ranks have ended, through that job's own agents. They keep the outcomes for the launcher, and the logs stay. The first rule stays too, since without it an outdated copy can delete a result.

**Cost.** A field in a message. The files still need one of the two commands.

**Test.** `returns/detached-job-and-restarted-agent`, `returns/recover-before-attach`.

**Found by.** An independent tester (a model).
