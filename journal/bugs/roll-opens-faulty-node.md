# A roll opened a node that was drained for a fault

**Symptom.** The node got ranks if it was drained during the roll, or before it if the same command had been tried on one node first.

**Cause.** A turn ended with a plain undrain. The check at the start was skipped for a known command.

**Fix.** A roll lifts only its own of the [holds](../holds.md#holds), and its reboot does not end a user's. The check runs always. A roll takes over the earlier drains of the nodes that it names.

**Cost.** A roll of all nodes does not resume while a node that awaits its turn is drained. It asks for `--except`.

**Test.** `operator/roll-after-trial-opens-faulty-node`, `operator/roll-opens-node-drained-meanwhile`.

**Found by.** An independent tester (a model).
