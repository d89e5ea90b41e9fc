# Children of two ranks on one node had the same pid

**Symptom.** With no move, a rank that had started many threads or children ran into another rank's pids. `tmp.$$` was then one file.

**Cause.** The keeper set only the start of a range.

**Fix.** Before it starts a child, the preloaded library reads the counter. If that has left the range, the library signals the keeper and waits until it is set back. The kernel skips pids that are in use.

**Cost.** Four system calls for each child. A range counts as 1,000 pids at least, or a rank's own children would soon have each other's pids. So ranges overlap beyond 32 ranks with a `pid_max` of 32,768,
and beyond 4,096 with 4,194,304; those of ranks that start on one node do so last. With so few pids no numbering avoids both. The image carries the job's pids.

**Test.** `limits/pid-range-used-up`. `limits/pid-ranges-overlap` is expected to fail.
