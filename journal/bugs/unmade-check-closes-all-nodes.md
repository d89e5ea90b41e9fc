# A health check that cannot be made can close every node

**Symptom.** A command after `&&` runs although ferry's check before it could not be made. If it then fails on all nodes, all are closed.

**Cause.** The second try, which keeps a silent service from hiding a failed disk, counts any failure.

**Fix.** None yet. It could count only failures of ferry's own checks.

**Cost.** None.

**Test.** `operator/unmade-check-closes-all-nodes`, an expected failure.

**Found by.** An independent tester (a model).
