# A host file from `srun hostname` made the next run wait for ever

**Symptom.** The launch waited for a node in place of the borrowed machine.

**Cause.** Every name on a launch line was taken for a role.

**Fix.** A list with a name that is no role is read as one of machines.

**Cost.** A list is still read as roles if all its machines happen to have roles' names.

**Test.** `reports/host-file-from-srun-hostname`.

**Found by.** An independent tester (a model).
