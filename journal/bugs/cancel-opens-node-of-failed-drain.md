# `ferry cancel` opened every node whose drain had failed

**Symptom.** A faulty node took ranks again after the drain of another node was called off.

**Cause.** The command went to all nodes that were closed and not drained, and their agents opened regardless.

**Fix.** It goes only to nodes with something under way, and lifts only the [holds](../holds.md#holds) of the orders that it calls off.

**Cost.** None.

**Test.** `operator/cancel-opens-node-of-failed-drain`.

**Found by.** An independent tester (a model).
