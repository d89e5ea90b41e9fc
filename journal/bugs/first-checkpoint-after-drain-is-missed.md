# A rerun began without the only checkpoint

**Symptom.** A rank wrote its first restart file after its drain, and its first node was off at the end. The same line then began on that node, found no restart file, and started from day 0 with status 0.

**Cause.** A store whose job had only added files barred no launch, since the first node had nothing outdated.

**Fix.** A line that has the heir among its spares begins there. Any other launch of the same name and working directory is refused on that node until `ferry recover`. Other programs still start. The cost is that a rerun which is meant to begin anew needs `ferry recover` too.

**Test.** `tools/first-checkpoint-after-drain-is-missed` and `tools/rerun-without-heir-misses-checkpoint`.

**Found by.** An independent tester (a model).
