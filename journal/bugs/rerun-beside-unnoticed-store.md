# A rerun started from an old restart file while an agent still waited for dead ranks

**Symptom.** A job's last host had timed out, and the launcher had exited with 125. A drained node's agent still waited. `ferry recover` exited 0, and the next job read the first node's outdated file.

**Cause.** The launcher had only lost touch, and marked no store. The waiting agent knew of no end, and any agent that answered made the job a running one. A command that had only the job's ticket did not even learn of a known end.

**Fix.** An agent's answer says whether it misses ranks. Such a job counts as running only if ranks run on all its holders. Otherwise its stores bar their first nodes, and `ferry recover` exits 1. A command with a ticket fetches the key first.
To mark a silent holder's stores in the launcher's last round was weighed on paper. It does nothing, since a launcher that has lost touch makes no such round.

**Cost.** Two fields in a message. While a holder is cut off, no new job starts on the first nodes of its stores.

**Test.** `returns/rerun-after-last-host-timed-out`, `returns/job-in-doubt-is-stopped-and-recovered`.

**Found by.** An independent tester (a model).
