# A twin's logs, or its snapshot, got the job killed for memory

**Symptom.** A job whose memory rose and fell within its control group's limit was drained with the default method. The kernel
killed a rank at its next peak, in 9 of 13 drains.

**Cause.** The planner compared the snapshot and the logs with the memory that was free at one instant, between two peaks. The
kernel cannot drop a log, nor a snapshot that is still being filled.

**Fix.** `NodeMemory` knows each rank's peak, from the kernel's `VmHWM` of all its processes. The planner gets only what would
be free with every rank at its peak, and otherwise takes pre-copy and logs why.

A snapshot raises `VmHWM` itself. So the peak is noted before a replay, and afterwards the mark counts only once it has risen
further. Below it the agent reads the rank's size twice a second, which can miss a new peak that is shorter. Resetting the mark would
be exact, but the program would see its `ru_maxrss` fall.

**Cost.** A job whose peaks leave no room gets no twin, even if those peaks never come again, and so loses more time in a drain.

**Test.** `memory/replay-log-exceeds-memory-limit` and `memory/snapshot-exceeds-memory-limit`.

**Found by.** The reviews of 0432b01.
