# A program waited for the same reliefs in every step

**Symptom.** In each of 15 steps a rank began 80 MB of short sends, and its peer received them after a barrier. With no move that took over 20 s.
Under Intel MPI's own `mpiexec` it takes 2.3 s.

**Cause.** [The bound on unexpected messages](streams-to-one-rank.md) rises by a quarter in 250 ms, and began again at 32 MiB whenever the program had taken them.

**Fix.** Once the program has taken half of what quick reliefs let in, that amount is the bound. Long messages still stay with their senders from 32 MiB on.

**Cost.** The bound never falls. While a peer is frozen, a rank can take in a quarter more than it has once held. That [killed a rank](old-bound-kills-rank.md), so the agent must now name the room each time.

**Test.** `BacklogTest.WhatAProgramHasOnceNeededItGetsAgainWithoutAWaitIfThereIsRoom`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
