# An heir with other slots shifted the ranks

**Symptom.** With 4, 2, 4 and 4 CPUs, "rank 6 reads part 4" after a hand-back.

**Cause.** The heir brought its own slots and tasks to the place.

**Fix.** The mapping uses the gone node's. Copies of Slurm's original variables keep them past `ferry slurm-env`.

**Cost.** A smaller heir has more ranks than CPUs. Three more variables, `FERRY_ORIGINAL_*`.

**Test.** `sites/places-lost-with-larger-spare`.

**Found by.** An independent tester (a model).
