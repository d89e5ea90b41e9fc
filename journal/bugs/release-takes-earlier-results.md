# A spare was released with an earlier run's results

**Symptom.** Outside Slurm, `--release-command` ran for a drained spare that had the only copy of a file.

**Cause.** ferry looked only at the disks of nodes on which this job's ranks had begun.

**Fix.** It looks at every host of the launch. A borrowed machine is not looked at, since its own files are not the script's.

**Cost.** A spare with any local file of the user's is kept, and so is one that is off before the look.

**Test.** `tools/release-takes-earlier-results`.

**Found by.** An independent tester (a model).
