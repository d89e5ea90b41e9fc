# A return needed more room than the job had

**Symptom.** A rewrite in place filled holes, or left a log cut off on a full disk. A new restart file did not fit beside the removed one. A spare version for `removed.ferry-ID` that did not fit kept all output away.

**Cause.** A rewrite copied every byte, with no reservation. All files were staged before any removal, and spare versions with them.

**Fix.** A rewrite reserves its room first, keeps holes, and frees the staged file as it goes if room is short. Removals come first if that makes the files fit, and only then. Spare versions that do not fit stay in the group's copy.

**Cost.** In that last case the whole copy is kept until the user drops it.

**Test.** `home/sparse-file-open-at-home`, `room-of-removed-restart`, `staged-out-file-has-no-room` and `returns/rewrite-on-nearly-full-disk`. The first fix counted neither inodes nor a rename over a file, and made its staging directory first: `merge/inodes-of-removed-files`, `room-of-rotated-restart` and `full-disk-and-removed-file`.

**Found by.** An independent tester (a model).
