# After a reboot, the script's later jobs handed no node back

**Symptom.** The second job of an allocation said that another step still used the node.

**Cause.** Slurm [lists the first job's step](step-outlasts-reboot.md) until the allocation ends, and a step without a contact file may be that of a job with another `FERRY_HOME`.

**Fix.** A launcher whose job has ended, and which has had to kill a lingering step, notes that step in `$FERRY_HOME`. Later jobs pass over it.

**Still open.** Nobody writes the note for a job that ends without its first launcher.

**Cost.** One small file for such a job.

**Test.** `control/hand-back-after-reboot`.

**Found by.** An independent tester (a model).
