# The ranks of a node no longer shared `CLOCK_MONOTONIC`

**Symptom.** After a drain between machines, a message was received up to 764 µs before it was sent.

**Cause.** Each rank's offset came from its own reading, and so from its own delay on the network.

**Fix.** Ranks that arrive together, from one machine and with one offset there, all get the offset of the first. Ranks that are moved one after the other get their own.

**Cost.** None known.

**Test.** `apps/clocks-of-a-node-part`.

**Found by.** An independent tester (a model).
