# `ferry recover --gone` hung for a node with a dead disk

**Symptom.** `ferry recover --gone` never ended if the node was up and its disk was dead or full.

**Cause.** A node that refuses a store keeps the stream open until the line closes. The holder's one worker still waited on that stream, and settling was queued behind it.

**Fix.** A shipment that fails cancels its stream at once.

**Cost.** None.

**Test.** `returns/recover-gone-hangs-on-failed-disk`.

**Found by.** An independent tester (a model).
