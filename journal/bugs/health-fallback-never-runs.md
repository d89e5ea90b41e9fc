# A health check after `||` never ran

**Symptom.** With `ferry-health-reclaim aws || ferry-health-reclaim gcp`, a notice from the second service drained nothing. No release had this bug.

**Cause.** Since 31171d29 a check that could not be made exited 0.

**Fix.** It exits 126 again. The checks after `&&` are reached in [a second run](silent-service-hides-failed-disk.md).

**Cost.** That run.

**Test.** `operator/health-fallback-never-runs`.

**Found by.** An independent tester (a model).
