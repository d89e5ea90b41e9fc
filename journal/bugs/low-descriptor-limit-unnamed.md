# A very low `ulimit -n` gave only status 126

**Symptom.** No rank started, and no message said why.

**Cause.** The pipe for errors is moved above the rank's descriptors. When that failed, it was closed.

**Fix.** A descriptor is replaced only once it has been moved, and the error names the limit.

**Cost.** None.

**Test.** `test_a_very_low_limit_of_descriptors_is_named`.

**Found by.** An independent tester (a model).
