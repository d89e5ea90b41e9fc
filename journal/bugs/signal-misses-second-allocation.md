# Slurm's signal did not reach ranks in a second allocation

**Symptom.** After a rank had moved onto a node that came back, `scancel --signal` reached only the others.

**Cause.** Slurm signals the processes of one job, and a second allocation is another.

**Fix.** [Every node](relayed-signal-twice-or-lost.md) of the first allocation passes each such signal to the nodes of other allocations, until they answer. Agents read those signals from a descriptor, so no call of theirs is interrupted.

Open: once no node of the first allocation is left, Slurm signals no agent.

**Cost.** In a job with returned nodes, each agent of the first allocation asks the root for one view at each signal.

**Test.** `control/signal-misses-second-allocation`.

**Found by.** An independent tester (a model).
