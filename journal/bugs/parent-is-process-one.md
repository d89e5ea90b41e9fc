# A program with the usual orphan check quit at once

**Symptom.** A worker that stops when `getppid()` is 1 did none of its steps, and exited 0.

**Cause.** A rank's parent is its keeper, the init of its namespace.

**Fix.** [One space of pids for a node](../pids-of-a-node.md): the first process is told 2, the id of the keeper's second thread.

**Cost.** A static program, and `/proc/PID/status`, still say 1.

**Test.** `apps/parent-is-process-one`.

**Found by.** An independent tester (a model).
