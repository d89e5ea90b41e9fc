# No file came home into an XFS project or a btrfs subvolume

**Symptom.** 125 with `Invalid cross-device link`, and `ferry recover` failed alike. So did the rename of a directory in an overlay's lower layer.

**Cause.** Files get their names by links from the top of the root.

**Fix.** Where the kernel refuses that link, the file is copied beside its target, synced and renamed. Where it refuses a rename, the plan is made again with removals and new files.

**Cost.** Such a file is written twice, and synced by itself.

**Test.** `home/project-quota-at-home`, `sites/project-directory-at-home`, `subvolume-at-home` and `directory-of-image-renamed`.

**Found by.** An independent tester (a model).
