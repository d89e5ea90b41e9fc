# With no move, an ordinary user's `cp -p` failed in a directory with an ACL

**Symptom.** `cp -p` exited 1 with "preserving permissions: Invalid argument".

**Cause.** In the rank's user namespace the other users and groups of an ACL have no ids, so the kernel refuses an ACL that was
read there.

**Fix.** If the copy has inherited entries of the same kinds and rights, the wrapper of `setxattr` only sets its mode, and
succeeds. Any other such ACL still gives `EINVAL`.

**Cost.** The library [cannot tell unmapped groups apart](copy-with-other-acl.md).

**Test.** `process/copy-with-acl`.

**Found by.** The reviews of 0432b01.
