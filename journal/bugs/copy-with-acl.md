# With no move, an ordinary user's `cp -p` failed in a directory with an ACL

**Symptom.** `cp -p` exited 1 with "preserving permissions: Invalid argument".

**Cause.** In the rank's user namespace the other users and groups of an ACL have no ids, so the kernel refuses an ACL that was
read there.

**Fix.** A process outside the namespace [reads and writes the ACL](../groups-and-acls.md). The first fix only set the mode of a copy that had inherited similar entries,
and [could not tell groups apart](copy-with-other-acl.md).

**Cost.** One exchange with that process for each ACL.

**Test.** `process/copy-with-acl`.

**Found by.** The reviews of 0432b01.
