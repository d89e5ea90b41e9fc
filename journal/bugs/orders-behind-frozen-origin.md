# Orders piled up behind an origin that was frozen within a put

**Symptom.** The target grew by 500 to 900 MiB of another origin's accumulates.

**Cause.** The target takes no order while it waits for an operand, and gave credit to all senders meanwhile.

**Fix.** That of [flood-while-peer-is-frozen](flood-while-peer-is-frozen.md). Without credit the other origin's orders stay open, and its calls wait.

**Cost.** None beyond that.

**Test.** `mpi/orders-behind-frozen-origin`.

**Found by.** The reviews of 0432b01.
