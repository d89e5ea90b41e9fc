# A source that lost power kept zeros under a log's real name

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** A node lost power 3 s after `ferry move` had emptied it, or between two waves. The healthy job ended with 125, and its synced log came home as `log.ferry-ID`.

**The cause.** ext4 had journaled the size and times of an append, and not its bytes. The return knows an older version only by those. A move never synced its source, and a drain did so only after its commit.

**The fix.** Each pass syncs the originals of the files that it has sent, before the commit. The first pass does so while the destination syncs its copy, so the freeze grows only by one sync of the files that have changed since. That was not timed.
The disk may be the reason for the drain. So a failed sync is only logged, a pass waits 3 s at most, and the sync then goes on by itself. A node that loses power before such a slow sync has ended can still keep both versions.

The other remedy was to let the group's version win after a reboot, if the times are those that left. It would not have kept an early copy from appending to the zeros, and a write through a mapping leaves the same traces.

**The tests** are `audit/emptied-node-loses-power` and `audit/power-loss-between-waves`.
