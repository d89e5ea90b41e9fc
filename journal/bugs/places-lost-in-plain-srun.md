# Slurm's srun numbers its tasks without regard to heirs (open)

**Symptom.** After a hand-back and `ferry slurm-env`, tasks that copied each node's result under `SLURM_PROCID` swapped two of them.

**Cause.** ferry puts the heir in the gone node's place. srun takes the nodes in Slurm's order.

**Fix.** None. `ferry slurm-env` names each heir, and advises `ferry srun`, which keeps the places.

**Cost.** None.

**Test.** `sites/places-lost-in-plain-srun`, expected to fail.

**Found by.** An independent tester (a model).

**Still open.** `SLURM_HOSTFILE` with `SLURM_DISTRIBUTION=arbitrary` was tried on Slurm 22.05, with three nodes. It gives the order to a step with one task on each node. But `srun -n 6` and `srun -N 1 -n 2` then fail, so `ferry slurm-env` cannot export it.
