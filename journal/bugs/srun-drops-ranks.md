# `ferry srun` started fewer ranks than srun

**Symptom.** Without `-n`, a line with `-N 2` or `-m plane=2`, or under `SLURM_NTASKS_PER_NODE`, started too few ranks, with status 0 and no note.

**Cause.** The count was the sum of the chosen nodes' shares, and a plane's size counted as a share.

**Fix.** 65 lines under Slurm 22.05 showed one rule: `-n`, or else `SLURM_NTASKS`, or else the tasks for each node times the nodes. ferry now starts the allocation's tasks less those of the spares, and a plane keeps to the slots. Plain rounds of planes failed the generated lines: srun gives every node one task first.

srun refuses if those tasks do not fit, and overrules `--ntasks-per-node`. Such lines worked in 0.2.0, so they keep their meaning and get a note. So does `-w` without `-N`, to which srun adds nodes.

**Cost.** A line with `-N` and no `-n` may start more ranks than in 0.2.0.

**Test.** `control/fewer-nodes-drop-ranks`, `control/plane-drops-ranks`, `control/tasks-per-node-in-variable`, `control/allocation-with-plane`. `test_srun_without_a_count_starts_as_many_ranks` compares 48 generated lines with srun.

**Found by.** An independent tester (a model).
