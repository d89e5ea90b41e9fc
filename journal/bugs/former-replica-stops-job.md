# A long split after a drain stops a healthy job

**Symptom.** A network split of 80 s ends the job with 125, if a drained node has lost its agent meanwhile.

**Cause.** A node that once had a copy of the root's table keeps it. As a root it took the drained node for a rank's host. It found that node dead as its term began, and so believed that it had seen it die with the rank.

**Fix.** A row that is known only from a copy no longer shows a death in sight, unless it is that of the root which was still sending the copy. The silent nodes may then have the rank, and the job waits for them.
Dropping only the copies of former replicas was rejected, since a current one lags by a heartbeat too.

**Cost.** If a host dies as the root falls silent, and that host was not below the new root, the job waits the whole node timeout and not a minute.

**Test.** `control/former-replica-stops-job`.

**Found by.** An independent tester (a model).
