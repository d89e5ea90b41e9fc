# A script's next run started on a machine without its files

**Symptom.** The run began on a preempted successor, after a dead node in a busy queue, after a crowded run, or beside a run that had the files in its copy. It ended with 0.

**Cause.** A launch took the oldest allocation. The note of a role was missing for nodes of the first allocation, empty while ranks were crowded, and not read without `ferry sbatch`.

**Fix.** [One record](../given-up-machines.md#one-record) names each role's holder on every path, and a launch goes only there.

**Cost.** One more `squeue` for each launch. Without `ferry sbatch`, a step beside a run that has taken its files along exits 125.

**Test.** `batch/run-starts-on-preempted-successor`, `batch/busy-queue-node-dies-unnoticed`, `batch/crowded-run-loses-staged-input`, `batch/step-beside-moved-run-lacks-files`, and `role_rules_test.cpp`.

**Found by.** An independent tester (a model).
