# Output and status were dropped when the launcher died with a node

**Symptom.** `ferry run` ran on the first node, which lost power. At the node timeout the other agents stopped the job, dropped their output and left. `ferry attach` found no job.

**Cause.** A part of the job that had lost the launcher together with a host took itself for cut off from a launcher that lived on. It cannot tell that from their death.

**Fix.** Such a part now leaves early only if it has no output, and fewer hosts than it misses. With as many, all nodes count, spares too: without that, `returns/recover-after-cut` failed, since the cut-off holder of a copy stayed. So output is always kept, and the greater part, or an equal one, keeps the status.

A part that never leaves early would be simpler. But a host that is cut off would then block its standing agent for a day, which `AHostThatIsCutOffStopsItsOwnRanksAndGoes` forbids. What remains: if the launcher dies with most hosts and the rest have no output, only their logs have the status, which is 125.

**Cost.** A cut-off node with output keeps it until `ferry attach`, `ferry stop` or `--keep-output`, unless a standing agent tells it that a launcher has had the end. [A later fix](agent-stays-after-cut.md) frees its agent.

**Test.** `control/launchers-node-dies`, `TreeJobExit.TheStatusOutlastsALauncherThatDiesWithAHost`.

**Found by.** An independent tester (a model).
