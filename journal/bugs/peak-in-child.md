# A helper program's peak got the job killed after a drain

**Symptom.** Each rank ran a helper of 500 MiB every few seconds. Between two runs, a node with room for one helper took a second rank.

**Cause.** `NodeMemory` reads `VmHWM` of the processes that exist. The mark of one that has ended, or has called `exec`, is gone, and `/proc` does
not show what its parent has learnt of it.

**Fix.** The agent reads the sizes of each rank's processes twice a second. A process counts from its second sample on, so that a
`fork` before an `exec` is not taken for a doubling of the rank. A helper that lasts under a second [leaves a note](peak-in-brief-child.md).

**Cost.** A few reads in `/proc` for each rank and second. A forked child that lasts counts with the pages that it shares.

**Test.** `memory/peak-in-child`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
