# A kept copy replaced files that were newer than its receipt

**Symptom.** After a job's result had come home, the user staged the first input again, or undid the job's rotation. `ferry recover` overwrote or renamed that file, with status 0.

**Cause.** A second delivery was merged against the files as they had left, and took equal contents, or the old inode, for the version from before the job.

**Fix.** The first node is told that the copy has had a receipt. If the usual plan would replace, rename or remove anything, it makes one that only adds. A version whose name is taken goes beside it, and the status is 1.
To tell an old disk from a user's work by times was not tried, since a wrong guess loses data.

**Cost.** An old disk is no longer mended in place, and an overwrite or removal that was refused at first is not made later: the user chooses the version. A parcel has one more field.

**Test.** `returns/kept-copy-replaces-new-input`, `returns/dropped-copy-replaces-new-input`, `returns/dropped-copy-repeats-rotation`.

**Found by.** An independent tester (a model).
