# Four removals of `--same-everywhere` input went wrong on a spare

**Symptom.** The second removal of one name failed with `ENOENT`, and that of an empty read-only directory with `EACCES`. A hard link that was made and removed as a lock came back. A removal freed no room.

**Cause.** A removal is [a rename into the store](../lent-input.md), which has one place for each name. To rename a directory needs the right to write it. A new link has its file's old time of birth.

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** The rank itself removes a second file of one name, and a directory is made writable for its rename. The library tells the owner service of each link that a rank makes there, and such a name is removed for good if the file has another.
The room is still open. These ways out were only reasoned about.
To go by the time of change would lose the second of two staged links, since the removal of the first sets it. Room cannot be freed while the spare is to get the file back. To stop lending would delete the spare's input again, which is worse.

**Cost.** Up to three more system calls for each such removal, and one for every link and rename.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** An independent tester (a model).
