# A directory's quota tore a restart file

**Symptom.** A restart file with a second name had grown beyond its directory's quota on the first node. The return left it half new and half old, with 125.

**Cause.** When no room could be reserved, the rewrite went on and freed the staged file as it wrote. But that file lay outside the quota. On btrfs, a reservation also does not cover blocks that are overwritten.

**Fix.** The staged file counts as room only if the disk itself is short, or both files are under the same quotas, which are not those of btrfs. On btrfs the rewrite first tries whether the quota has room for the blocks that it overwrites. Otherwise it fails before the first byte.

**Cost.** On btrfs, the staged file is read once more. Only the quotas of btrfs were tested.

**Test.** `sites/quota-tears-rewritten-file`, `sites/quota-tears-overwritten-file`.

**Found by.** An independent tester (a model).
