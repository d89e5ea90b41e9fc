# A drain misses files that the user wrote by an ACL

**Symptom.** After a remount as read-only, a drain leaves behind a directory that the user may write by an ACL. The rank reads the spare's files.

**Cause.** After `EROFS`, only the mode of a directory was judged, and a single file not at all.

**Fix.** Both are judged by owner, ACL and mode.

**Cost.** None.

**Test.** `returns/drain-of-read-only-disk-with-acl`. The single file has none.

**Found by.** An independent tester (a model).
