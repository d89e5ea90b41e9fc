# A rank with its state in shared memory was killed at its next peak after a drain

**Symptom.** A rank kept 250 MiB in a shared mapping, and took 250 MiB more every few seconds. A node without room for both took it.

**Cause.** The peak counts private memory only, and the destination booked the larger of that and the present size, not their sum.

**Fix.** `Prepare` also carries the rank's resident shared memory, which is booked beside the peak.

**Cost.** Memory that several ranks share is booked for each, up to the rank's present size.

**Test.** `memory/peak-beside-shared-memory`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
