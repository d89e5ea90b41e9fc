# A node that was cut off missed `ferry set node-timeout`

**Symptom.** It stopped its ranks at the old timeout.

**Cause.** The setting spread only through the tree.

**Fix.** The command also gives it to each missing host itself.

**The limit.** No word can reach a node that is cut off from all hosts. It would have to keep its ranks for ever, and then a standing agent would never be free.
The node sees the same as in a run without `ferry set`, in which the others have stopped the job and its ranks must end. So no fix is possible.
A second reader (a model) has checked this proof, and found no gap.

The command used not to warn of a node that had been cut off for under 3 s, since it took a roll call that this node had not answered. It now waits for a complete one.

**Cost.** The command waits for a call to each silent host.

**Test.** `control/timeout-set-during-cut`. `control/timeout-set-during-whole-cut` asserts the limit, and the warning.

**Found by.** The author of `ferry set`, by reading.
