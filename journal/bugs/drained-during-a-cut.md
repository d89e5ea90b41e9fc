# A part that was cut off stopped the job for a node that had been drained

**Symptom.** The part reached that node again before the others, found no agent, and declared its former ranks lost.

**Cause.** A minute after a death, silent nodes no longer counted, although the ranks could have moved to them.

**Fix.** They now count, unless the first sign of the death came within 5 s of the host's loss, or they were drained, or were lost a minute before it. A drained node that is opened and given ranks within the same cut is still overlooked.

**Cost.** A job that loses two nodes, of which one reboots and one stays off, waits the whole node timeout.

**Test.** `control/cut-off-launcher-and-spare-stop-job`, `TreeOutage.HostsThatAreCutOffDoNotStopTheJobForANodeThatWasDrainedMeanwhile`.

**Found by.** An independent tester (a model).

**Since.** Once the host was silent before its death, [every silent node counts](../proof-not-signs.md), a drained one too (`TreeOutage.NorIfItsRanksHaveGoneToANodeThatWasDrainedWhenTheCutBegan`).
