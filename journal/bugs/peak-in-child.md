# A helper program's peak got the job killed after a drain

**Symptom.** Each rank ran a helper of 500 MiB every few seconds. Between two runs, a node with room for one helper took a second rank.

**Cause.** `NodeMemory` reads `VmHWM` of the processes that exist. The mark of one that has ended, or has called `exec`, is gone, and `/proc` does
not show what its parent has learnt of it.

**Fix.** None yet. Sampling all ranks all the time would miss short helpers, and would take each `fork` for a doubling of the rank. The exact
figure is the parent's `getrusage(RUSAGE_CHILDREN)`, which only that process can call.

**Test.** `memory/peak-in-child`, which is expected to fail.
