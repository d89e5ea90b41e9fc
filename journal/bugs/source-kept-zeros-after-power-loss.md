# A source that lost power kept zeros under a log's real name

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** A node lost power 3 s after `ferry move` had emptied it, or between two waves. The healthy job ended with 125, and its synced log came home as `log.ferry-ID`.

**The cause.** ext4 had journaled the size and times of an append, and not its bytes. The return knows an older version only by those. A move never synced its source, and a drain did so only after its commit.

**The fix.** The originals are synced before the commit. Each pass syncs the closed files that it has sent, the first while the destination syncs its copy. The files that a rank writes are synced in the freeze, beside the copy of its memory. That was not timed.
The first form synced those in the passes too, and failed `test_a_rank_stays_until_it_can_have_heard_of_a_failed_write`. Its `fsync` took the news of a failed write, which the kernel gives only once, before the move's own check could.
The disk may be the reason for the drain. So a failed sync is only logged, a freeze waits 3 s at most, and the sync then goes on by itself. A node that loses power before such a slow sync has ended can still keep both versions.

The other remedy was to let the group's version win after a reboot, if the times are those that left. It would not have kept an early copy from appending to the zeros, and a write through a mapping leaves the same traces.

**The tests** are `audit/emptied-node-loses-power` and `audit/power-loss-between-waves`.
