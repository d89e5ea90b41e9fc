# A health check that cannot be made can close every node

**Symptom.** A command after `&&` runs although ferry's check before it could not be made. If it then fails on all nodes, all are closed.

**Cause.** The second try, which keeps a silent service from hiding a failed disk, counts any failure.

**Fix.** In the second try ferry's own checks fail with 113, and no other status counts.

**Cost.** As in release 0.2.0, a check of ferry's that cannot be made hides a site's own check after `&&`. Put that one first (`operator/unmade-check-hides-own-notice`, an expected failure).
ferry cannot tell whether a command after `&&` relies on the check before it. Counting one that has passed in an earlier second try was weighed and not built: a service that fails on and off would then close every node.

**Test.** `operator/unmade-check-closes-all-nodes`, and `operator/silent-service-hides-failed-disk` for what must still drain.

**Found by.** An independent tester (a model).
