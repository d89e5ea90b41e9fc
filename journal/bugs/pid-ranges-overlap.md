# Children of neighbouring ranks had the same pid

**Symptom.** With no move and a `pid_max` of 32,768, two of 33 ranks on one node gave their children equal pids. So did root's rank with any `pid_max`, once it had become another user and used up its range.

**Cause.** A range counted as 1,000 pids even where the next began sooner. And the library asked the keeper to set the counter back by a signal, which another user may not send.

**Fix.** Ranges no longer overlap. Up to 128 ranks share the pids out evenly. A larger job has at least 128 ranges, which its ranks take in turn, so that neighbours have different ones.
A process that may not signal its keeper writes to a named pipe.

Ranks that start on one node [never share a range](pids-of-large-job.md), however many they are.

**Cost.** With that `pid_max`, a rank of a job of 128 or more comes back to the pid of an earlier child after about 250 others, where it was 1,000. A full node under `mpirun` repeats its pids as soon.

**Test.** `limits/pid-ranges-overlap`, `limits/pids-as-another-user` and `PidRange.NeighboursNeverShareARange`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
