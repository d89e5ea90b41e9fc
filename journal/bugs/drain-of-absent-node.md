# A drain of a silent, drained node was recorded nowhere

**Symptom.** It exited 0. The node then took ranks when its health command passed, when its boot was over, when a login worked again, or when Slurm had it in service.

**Cause.** Only an agent could note an order, and it did not note whose it was.

**Fix.** The command writes one of the node's [holds](../holds.md#holds) to the ledger, and waits until all other nodes have it. Slurm's hold is another.

**Cost.** Three roll calls. A node that is drained again while it is off returns drained.

**Test.** `operator/drain-of-silent-sick-node-does-not-hold`, `control/drain-of-node-back-in-service`, `sites/drain-cannot-log-in`, `test_a_drain_during_a_reboot_keeps_the_node_drained`.

**Found by.** An independent tester (a model).
