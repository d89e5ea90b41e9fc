# Nodes that were cut off call a finished job failed

**Symptom.** Nodes whose ranks had exited were cut off while a job under ssh ended with 0. Afterwards they kept the job with the status 125, or saved that status for `ferry attach`. The next job's drain found several jobs.

**Cause.** The other agents had exited, and their closed ports counted as deaths with ranks.

**Fix.** None. This attempt (177a81ce) was undone: A part that has no running rank and owes no output, and has lost the launcher together with hosts that were silent before they were gone, cannot know how the job ended. It gives up and leaves, and keeps no status.

An independent tester (a model) showed a worse bug. Such a part left before its files had gone home, so a first node kept an outdated result (`returns/part-gives-up-before-files-go-home`). It would have to count open stores as work that is left.

**Cost.** None now. Of the attempt: If the launcher and all nodes with running ranks did lose power, only the logs of the other nodes have the 125. In a job that had no launcher when the cut began, such nodes still keep a 125, which may be the only status.

**Test.** `control/cut-off-nodes-fail-finished-job`, `control/cut-off-nodes-save-false-failure`.

**Found by.** An independent tester (a model).

**Since.** The attempt is back, [with stores counted as work](../proof-not-signs.md). A part that stays says that it does not know the end. All three cases pass.
