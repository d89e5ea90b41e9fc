# Without `--reboot`, a reboot after the grace meets ranks

**Symptom.** The roll calls the node back after its grace. A reboot that begins later ends the job.

**Cause.** A command that reboots nothing, and one that has asked a cloud to reboot the node later, leave the same state on every host that ferry can see.

**Fix.** A roll demands `--reboot` or `--no-reboot`. This file used to call the bug unfixable, but its proof only rules out a default. Any rule treats the two alike: either it opens the node at some time, and the reboot may come after that, or it never finishes a roll that reboots nothing. Only the user can tell them apart.

**Cost.** Every command line without `--reboot` has to change.

**Test.** `operator/reboot-after-the-grace`.

**Found by.** It was among the project's known issues.
