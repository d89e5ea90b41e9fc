# SLURM_NTASKS does not fit if the heir is larger

**Symptom.** With 4, 2, 4 and 4 CPUs and the second node handed back, `ferry srun -n $SLURM_NTASKS` fails with "too few slots".

**Cause.** `ferry slurm-env` counts the heir's own tasks, but the mapping gives it [the slots of the place](places-lost-with-larger-spare.md).

**Fix.** If the ranks do not fit into the places' slots, they are mapped again with the heirs' own.

**Cost.** None.

**Test.** `sites/larger-heir-loses-slots`.

**Found by.** An independent tester (a model).
