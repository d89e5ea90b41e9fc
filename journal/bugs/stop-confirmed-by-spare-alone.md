# A spare confirms a stop that no rank has had

**Symptom.** The launcher and a spare were cut off from all ranks. At SIGTERM the launcher said that the job was stopped, and removed its contact. The job ran on.

**Cause.** Any root's reply confirmed the stop. The part with the ranks missed none of them, so it had no reason to end.

**Fix.** An ordered ending says whether a node with a running rank has had it. If one has, the other hosts miss that rank and stop. If none has, and ranks are missing while some silent node may live, the launcher says that the job may go on.

At first it then also left at once. So no files came home, and under Slurm the step ran on (`returns/stop-beside-silent-host-leaves-files`, `control/stopped-launcher-leaves-step`). It now finishes as after any stop that a root has had.

**Cost.** One more field in the tree's messages. The launcher says the same if all hosts have lost power, since it cannot tell. The stop is not carried out after the cut: that takes `ferry stop`. The spares that had the order do not return to the job.

**Test.** `control/stop-confirmed-by-spare-alone`.

**Found by.** An independent tester (a model).

**Since.** The launcher [leaves the order with a process](../proof-not-signs.md) that gives it after the cut. The case now demands that the ranks end.
