# A later wave did not check files on a tmpfs against the node's memory

**Symptom.** If a rank's open file in `/dev/shm` grew after the first wave, its wave stored it although the spare's memory limit had no room for it. The kernel could then kill a rank that was there already. The way back had the same gap.

**Cause.** Both checked only the free room of the file system, and a tmpfs knows nothing of a control group's limit.

**Fix.** On a tmpfs the spool and the files' growth must also fit into three quarters of the free memory. For a later wave, that is what the bookings of the other ranks leave.

**Cost.** Such a wave is refused, and the ranks that have left come back.

**Test.** `Spool.LeavesRoomInTheMemoryOfItsNodeIfItIsOnATmpfs`. No real job has shown the bug.

**Found by.** The author of the spool, by reading it.
