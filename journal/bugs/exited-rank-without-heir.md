# The drain of a node with an exited rank never ended

**Symptom.** When every node that ran a rank was closed, as after a failed drain, the drain waited for good for a node to take
over a rank that had exited.

**Cause.** Only an open node that runs ranks may take one, and the handover retried without limit.

**Fix.** The drain fails, and says so, after ten cluster views in a row in which all those nodes are closed and none is being
drained.

**Cost.** Such a drain must be given again after an `undrain`.

**Test.** `control/exited-rank-without-heir`.

**Found by.** The reviews of 0432b01.
