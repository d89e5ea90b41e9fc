# On XFS and on overlays, a move changed the order of a listing

**Symptom.** Plain `readdir` gave 37 of 302 names in another place on XFS, and 297 on an overlay over ext4, with status 0.

**Cause.** Only ext4 was believed to list in another order than that in which the copies were made.

**Fix.** Each copied directory on any other disk is read back, and its order is recorded if it differs. The check for static programs reads back on every file system too.

**Cost.** One listing of each such directory in the freeze. A rank that has run a static program can now be refused on XFS as on ext4.

**Test.** `home/listing-order-on-xfs`, also with `HOW=overlay`.

**Found by.** An independent tester (a model).
