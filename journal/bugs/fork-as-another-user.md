# Each child of a rank that had become another user waited 10 s

**Symptom.** Root's rank had used up its range of pids, and had called `setuid`, as under `runuser`. Every `fork` then took 10 s.

**Cause.** The preloaded library [asks the keeper](pid-range-used-up.md) by a signal to set the counter back. Another user may not send that, and the library waited all the same.

**Fix.** It does not wait if the signal is refused.

**Cost.** Such a process's children could have the pids of another rank's, until [a later fix](pid-ranges-overlap.md).

**Test.** `limits/fork-as-another-user`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
