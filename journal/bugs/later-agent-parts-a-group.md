# Agents that began with different mounts let a part of a group leave

**Symptom.** A group was parted between two agents on one machine. After an unrelated mount on one, a rank moved alone to a private disk, and read "day 0" where its neighbour had written "day 9".

**Cause.** [The earlier fix](mount-parts-a-group.md) compared the mounts now and at the agents' start. They had been equal only in between.

**Fix.** The placer asks the ranks instead. Two of one first node that are on one machine and have no store have never left its disks.

**Cost.** A field leaves each node's report.

**Test.** `sites/later-agent-parts-a-group`.

**Found by.** An independent tester (a model).
