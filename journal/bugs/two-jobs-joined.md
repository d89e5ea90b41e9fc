# Two jobs that arrived on one spare at once shared its disk

**Symptom.** Two ranks, each of which had a directory on its node's own disk, were drained at once. One then read the other's restart file, and both jobs exited 0.

**Cause.** An agent knew only its own job's arrivals. Another job's rank counted only once its notes were there, at the end of its move.

**Fix.** An arrival first puts where it works into a file beside its notes, and then looks for the others. So of two at once, at least one sees the other.

**Cost.** Both may be refused, and must then be drained one after the other.

**Test.** `control/two-jobs-joined`.

**Found by.** A tester of the operator's tools.
