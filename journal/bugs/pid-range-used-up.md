# Children of two ranks on one node had the same pid

**Symptom.** With no move, a rank that had started many threads or children ran into another rank's pids. `tmp.$$` was then one file.

**Cause.** The keeper set only the start of a range.

**Fix.** Before it starts a child, the preloaded library reads the counter. If that has left the range, the library signals the keeper and waits until it is set back. The kernel skips pids that are in use.

**Cost.** Four system calls for each child. Large jobs [share ranges](pid-ranges-overlap.md). The image carries the job's pids.

**Test.** `limits/pid-range-used-up`.

**Found by.** The reviews of 0432b01.
