# With a drained node still on, ferry attach called a successful job lost

**Symptom.** The node with a detached job's output was shut down after the end. `ferry attach` printed the saved output, and exited 125.

**Cause.** It preferred the verdict of a live agent that had had no rank.

**Fix.** That 125 gives way to the saved status if all ranks that owed output are saved.

**Cost.** If a node with ranks was paused during the other's shutdown, the status is still 125.

**Test.** `control/saved-status-behind-drained-node`.

**Found by.** An independent tester (a model).

**Still open.** With two drained nodes on, the command waits for the node timeout before it looks at what is saved (`control/saved-status-behind-two-drained-nodes`).
