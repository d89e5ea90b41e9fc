# A directory that a moved rank made in a btrfs subvolume showed another device

**Symptom.** `tar --one-file-system` left out a new directory, with status 0.

**Cause.** Each subvolume has a device number, and their copies share one. A file that has no rule gets the number of the first copy on its disk, which was the root's top.

**Fix.** The copies of the job's working directories come first.

**Cost.** One disk at the destination still gives all new files one number. So a new directory outside that subvolume, on the same disk, now shows the subvolume's. An exact fix would have the library look up the parents of each new file in every `stat`.

**Test.** `sites/new-directory-in-subvolume`.

**Found by.** An independent tester (a model).
