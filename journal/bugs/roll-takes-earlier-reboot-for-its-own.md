# A reboot from before a roll's command counted as the command's

**Symptom.** The node was back as soon as the command exited, and its real reboot met a rank.

**Cause.** The step took the boot from the last report of a node that had no agent.

**Fix.** The roll starts a missing agent before the drain. The roll's hold also keeps the first boot that any agent has seen, and that boot never counts.

**Cost.** One more call for each node. With `--reboot`, a command that switches on a node that was off ends in the roll's timeout; undrain the node and repeat the roll.

**Test.** `operator/roll-takes-earlier-reboot-for-its-own`.

**Found by.** An independent tester (a model).
