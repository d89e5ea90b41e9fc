# Early copies took the job's memory, disk or quota

**Symptom.** On a tmpfs the kernel killed a job at 60% of its limit. A rank that had come back got `ENOSPC` at 80% of its disk. A return found no room under a quota, and the job ended with 125.

**Cause.** Only `statvfs` was asked, and only when a copy was made.

**Fix.** [Copies leave room](../early-rounds.md#room) under the quotas and the memory limit, and far more on a node with ranks. The node withdraws them when that room shrinks. The return tries the quota, and removes outdated copies first.

**Cost.** A rank that is back on its first node gets no copy of new output beyond a seventeenth of the free room.

**Tests.** `files/early-copies-exceed-memory-limit`, `files/early-copies-fill-own-disk`, `files/early-copy-uses-up-quota`, `files/ranks-get-room-back`. No test has a quota of a user or a group.

**Found by.** An independent tester (a model).
