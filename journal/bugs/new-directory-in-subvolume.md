# A directory that a moved rank made in a btrfs subvolume showed another device

**Symptom.** `tar --one-file-system` left out a new directory, with status 0.

**Cause.** Each subvolume has a device number, and their copies share one. A file that has no rule gets the number of the first copy on its disk, which was the root's top.

**Fix.** The copies of the job's working directories came first, which moved the fault to new directories in the other subvolumes. Now a file without a rule shows the device of the nearest directory above it that has one. The next move gives it a rule with that device.

**Cost.** Where one disk has the copies of several devices, a `stat` of a new file takes three more system calls, and one for each new directory above it. Elsewhere there is none.

**Test.** `sites/new-directory-in-subvolume` and `sites/new-directories-in-two-subvolumes`.

**Found by.** An independent tester (a model).
