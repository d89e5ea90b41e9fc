# A script's next run started on a host that had been released

**Symptom.** The pool had wiped that host, so its ranks started afresh, with status 0.

**Cause.** Outside Slurm nothing recorded a host's successor.

**Fix.** [The released host stands for its successor](../given-up-machines.md#released-hosts) in the script's later lines with the same hosts.

**Cost.** A run that starts before the first has ended does not know of it.

**Test.** `batch/next-run-starts-on-released-host` and `batch/next-run-from-other-directory`.

**Found by.** An independent tester (a model).
