# After one `ferry recover` with the first node off, later commands brought nothing home

**Symptom.** A detached job ended while its drained first node was off, and `ferry recover` ran. When the node was back, a second one and `ferry attach` each exited 0 and left its old file.

**Cause.** Since 179a0f37 the holder keeps its outcomes for the launcher. It gave the one for a silent node again, and left that store out of its search.

**Fix.** A command's first question drops the outcome of each store that waits for a silent node. The store is then looked up, as by a new agent.

**Cost.** `ferry attach` does not repeat what `ferry recover` has said of such a store.

**Test.** `returns/second-recover-before-attach`, `returns/attach-after-early-recover`.

**Found by.** An independent tester (a model).
