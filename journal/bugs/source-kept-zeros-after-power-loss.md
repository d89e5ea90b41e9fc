# A source that lost power kept zeros under a log's real name

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** A node lost power 3 s after `ferry move` had emptied it, or between two waves. The healthy job ended with 125, and its synced log came home as `log.ferry-ID`.

**The cause.** ext4 had journaled the size and times of an append, and not its bytes. The return knows an older version only by those. A move never synced its source, and a drain did so only after its commit.

**The fix.** Every move syncs the disks from which files have left, in the background, from its commit on. A wave starts that before its commit, and the first waits up to 3 s for it. A node that loses power before the sync has ended can still keep both versions.

Two earlier forms synced each file before the commit, and were worse than the bug.

| Form | What went wrong |
|---|---|
| Each pass syncs the files that it has sent | Its `fsync` took the news of a failed write, which the kernel gives only once. `test_a_rank_stays_until_it_can_have_heard_of_a_failed_write` failed |
| Open files wait for that check, and the freeze waits 3 s at most | A second tester (a model) found three faults. A slow disk made a drain miss its deadline, a cancelled drain hid the failed write of a closed file, and 1,600 open files used up the agent's descriptors |

The other remedy was to let the group's version win after a reboot, if the times are those that left. It would not have kept an early copy from appending to the zeros, and a write through a mapping leaves the same traces.

**The tests** are `audit/emptied-node-loses-power` and `audit/power-loss-between-waves`. The three faults have `audit/slow-disk-misses-deadline`, `audit/cancelled-drain-hides-failed-write` and `audit/many-open-files-bar-drain`.
