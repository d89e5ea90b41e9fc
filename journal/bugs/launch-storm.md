# A large job on few cores never started

**Symptom.** 160 stand-in nodes on five cores took no step, while their agents used most of the CPU.

**Cause.** Each slow call between ranks cost three handshakes with directory holders, again and again. Agents then also dropped their slow parents.

**Fix.** A connected call asks only the root, other lookups have a budget, and the tree waits longer for neighbours that have proved slow. [The journal](../starved-agents.md) has the figures.

**Cost.** After starvation, a stopped relay is given up later.

**Test.** `Dialing.ManySlowConnectsCallOnFewHoldersAndAllReachTheRoot`, `Dialing.ACallParkedAtANodeThatDiesSilentlyRecovers`, `Starvation.*`.

**Found by.** A review of scale.
