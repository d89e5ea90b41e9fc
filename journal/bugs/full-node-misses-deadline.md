# A node of 192 ranks with its own disks missed its deadline, with no warning

**Symptom.** 192 ranks of 2 MB were frozen for 12 to 21 s, where ferry had estimated 0.7 s. On shared disks they were frozen for 1.4 s.

**Cause.** Only a process with one thread can enter a rank's namespaces, so the destination's agent forked twice for each rank to mount its view. By then it had threads and buffers for all ranks.
Each fork copied the page tables under the lock that every fault needs, and made each thread fault again on all its pages. So the work was quadratic in the ranks.
The estimate counted only bytes and local files.

**Fix.** The child is made by `vfork`, which copies nothing. It already allocated nothing, and reported through a pipe. Since its parent sleeps until it ends, the child itself tells the watch for hangs which process to look at.
The ranks also no longer take turns at it.
A helper process or the rank's keeper could have made the mounts too, but either needs a protocol for the lists and the checks, and the keeper must not hang in a file system.

These are CPU seconds during the freeze of the 192 ranks, by `perf`, on six cores that other work shared.

| | Before, two runs | After |
|---|---|---|
| The destination's agent | 14.5, 16.0 | 3.3 |
| Of that, in forks and faults | 8.0, 9.4 | 0.2 |
| The source's agent | 5.3, 5.9 | 3.0 |
| Frozen for | 18.3, 26.4 | 4.7 to 6.2 in three runs, and 3.5 on shared disks |

The estimate now counts what the ranks contain. The agent counts that with its rounds for memory. The weights come from one rank that was drained on the same busy cores, and are rounded down for that.

| The rank has | Frozen for | Weight |
|---|---|---|
| Nothing more | 0.06 s, and 32 ms of CPU time at both ends together | 15 ms a process |
| 250, 500, 1,000, 2,000 threads | 0.66, 1.39, 2.95, 5.81 s | 2 ms a thread |
| 1,000, 4,000, 15,000 open files | 0.25, 0.86, 4.29 s | 0.2 ms a file |

The sum is divided by at most four CPUs, and is no less than the slowest rank's. For 192 ordinary ranks that gives about 1.3 s.

**Cost.** A drain with a deadline freezes that much earlier.

**What went wrong.** The new forecast divided by the number of CPUs, which was zero if `sched_getaffinity` failed. `test_no_failing_call_harms_the_rank` showed the agent's death, and that number is now at least one.

**Tests.** `scale/full-node-misses-deadline` counts the agent's faults for 48 ranks, which fell from 1,444 to 666 a rank. `scale/forecast-omits-threads-and-files` and `Cargo.CountsRanksThreadsAndOpenFiles` have the estimate, `Drain.WarnsAtOnceIfOnlyWhatItsRanksContainMakesItLate` has the warning, and `bench/full-node own-disks` times the freeze.

**Found by.** An independent tester (a model).
