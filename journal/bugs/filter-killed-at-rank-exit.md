# A filter lost its end when its rank ended

**Symptom.** `>(gzip > log.gz)` held 2,961,173 of 3,000,000 lines, and `exec > >(tee log)` lost 2,089 of 300,000, with status 0.

**Cause.** That of [output-filter-killed](output-filter-killed.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `control/filter-killed-at-rank-exit` and `control/tee-killed-at-rank-exit`.

**Found by.** The reviews of 0432b01.
