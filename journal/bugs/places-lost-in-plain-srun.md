# Slurm's srun numbers its tasks without regard to heirs

**Symptom.** After a hand-back and `ferry slurm-env`, tasks that copied each node's result under `SLURM_PROCID` swapped two of them.

**Cause.** ferry puts the heir in the gone node's place. srun takes the nodes in Slurm's order.

**Fix.** If the two orders differ, `ferry slurm-env` defines a shell function `srun` that runs `ferry srun`. [The other options](../places.md#slurms-own-srun) were worse.

**Cost.** Options that `ferry srun` refuses then need `command srun`.

**Test.** `sites/places-lost-in-plain-srun`.

**Found by.** An independent tester (a model).
