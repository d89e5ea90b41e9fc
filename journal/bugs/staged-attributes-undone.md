# A drain undid `chgrp`, `setfacl` and `setxattr` on a staged file

**Symptom.** After the drain the file had the group, ACL, attributes, mode or time of the destination's copy again.

**Cause.** The calls that change an owner or an extended attribute left no note of a write, and `lchmod`, `futimes` and `futimesat` had no wrapper. Nor did root's change to another user's file count.

**Fix.** All of them note the file, as `chmod` does, so it travels. A directory that the destination has already stays as it is, as the manual says.

**Cost.** Three more system calls for each such call.

**Test.** `process/staged-attributes-undone`.

**Found by.** A tester of files.
