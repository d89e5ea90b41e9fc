# Another user's link passed as the rank's file

**Symptom.** It led to an entry of `/sys` with the same inode number, so the rank's file stayed behind.

**Cause.** An equal number ended all checks.

**Fix.** Owners are checked first, unless both ends are on a file server.

**Cost.** None.

**Test.** `security/link-with-equal-inode`.

**Found by.** The reviews of 0432b01.
