# A rank took in as much as it had once needed, though the memory was gone

**Symptom.** A rank took in a flood, received it, and allocated 200 MiB. A second flood killed it on a node of 400 MiB.

**Cause.** [The bound that it had once needed](same-wait-in-every-step.md) never fell, and nothing below it was checked against the node's memory.

**Fix.** The bound is always 32 MiB. A known need only spares the wait: it is given in one relief, if the agent names the room.

**Cost.** One question to the agent each time.

**Test.** `messages/old-bound-kills-rank`, and `BacklogTest.WhatAProgramHasOnceNeededItGetsAgainWithoutAWaitIfThereIsRoom`.

**Found by.** An independent tester (a model).
