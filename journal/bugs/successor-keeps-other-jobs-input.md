# A borrowed machine's leftover kept the name of the script's input

**Symptom.** The script computed from another job's input, with status 0.

**Cause.** A newer file outside the job's directories kept its name, as on a machine that the user has staged for `ferry replace`. The carrier dropped that conflict.

**Fix.** On a borrowed machine, files from before the run give way. Any conflict that is left marks the role as lost.

**Cost.** The leftover becomes `NAME.before-ferry-ID`.

**Test.** `batch/successor-keeps-other-jobs-input`.

**Found by.** An independent tester (a model).
