# A cleaner that went by size took files from a store, and ferry then removed them at home

**Symptom.** Root ran `find -size +1M -delete` on the spare. The job ended with 0, and its input and earlier output were gone from the first node too.

**Cause.** A missing file counts as removed by the group unless the canary is gone, and only a cleaner that goes by age takes that.

**Fix.** A store has a decoy for its largest file with each of up to 16 endings: a hole of that size, with a like name and the same times. If a decoy is gone with its file, the store is damaged, the job stops with 125, and the first node is left alone.
Two other ways were considered and not built. To note the ranks' own removals misses static programs. To doubt every removal after an outsider has listed the store would stop healthy jobs for a `du`.
This is a sample, and no proof: root's removal of one exact name still counts as the group's. Files made since the move [have got decoys later](cleaner-takes-new-output.md).

**Cost.** Up to 17 inodes in each root of a store. A cleaner that takes a decoy soon after the ranks have removed its file stops a job that it has not harmed.

**Test.** `home/cleaner-takes-large-files` and `cleaner-takes-files-by-name`.

**Found by.** An independent tester (a model).
