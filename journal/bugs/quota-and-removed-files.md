# Under a quota, removed files did not count as room

**Symptom.** With a quota of 60 MiB, a moved rank removed a restart file of 35 MiB and wrote the next. The job ended with 125, and `ferry recover` failed too.

**Cause.** The return asked only `statvfs` whether removals must come first, and that does not show most quotas.

**Fix.** If the plan removes or saves files, a file without a name first tries to reserve the room. What a quota lets it have counts as the free space. Early removals are synced, since btrfs frees their room only then.

**Cost.** Up to 65 calls of `fallocate` in such a return. A quota of inodes is still not seen, nor one on a file system without `fallocate`. Only the quotas of btrfs were tested.

**Test.** `sites/quota-and-removed-restart`.

**Found by.** An independent tester (a model).
