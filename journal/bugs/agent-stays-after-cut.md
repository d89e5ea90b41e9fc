# A node that was cut off at its job's end kept its agent

**Symptom.** The next job could not use the node for a day.

**Cause.** [An earlier fix](launchers-node-dies.md) made a node keep output that no launcher has had, and it kept that in the agent's memory.

**Fix.** A part that was cut off from the launcher, and then finds the other hosts gone, writes its output and the status to `$FERRY_HOME/output` and leaves. `ferry attach` prints and removes those files. A node that cannot write them stays, as before.

Dropping the output was not an option, since the part cannot know that the launcher outlived the cut.

**Cost.** Such output lies on a disk, readable by its owner only. It is removed by the first `ferry attach` that prints it or finds `--keep-output` over.

**Test.** `control/agent-busy-after-cut`, `control/agent-stays-after-cut`, `control/output-saved-after-cut`.

**Found by.** An independent tester (a model).
