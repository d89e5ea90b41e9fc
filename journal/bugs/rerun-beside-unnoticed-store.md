# A rerun can start from an old restart file (open)

**Symptom.** `ferry recover` exits 0, and the next job reads the first node's outdated file, if a job's last host has timed out while a drained node's agent still waits, or if a detached job's hosts share no `$FERRY_HOME`.

**Cause.** In the first case the launcher has only lost touch, and marks no store. The waiting agent knows of no end, so the job counts as running. In the second, `ferry run --detach` returns before any record is written, and both commands read only their own host's.

**Fix.** None has been built. Two were weighed on paper. To mark a silent holder's stores as stranded in the launcher's last round does nothing, since a launcher that has lost touch makes no such round.
A record written at the detach would serve `ferry recover`, but not the check of `ferry run`, and would stay after each job that nobody attaches to.
Still to try: an agent that has missed ranks for the node timeout says so in `Serving`, and the first node checks its own record at a launch.

**Test.** `returns/rerun-after-last-host-timed-out`, `returns/detached-job-leaves-no-record`; both are expected to fail.

**Found by.** An independent tester (a model).
