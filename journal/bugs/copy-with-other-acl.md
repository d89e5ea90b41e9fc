# `cp -p` succeeded although the copy had another group's ACL

**Symptom.** An ordinary user's rank copied a file between two directories whose default ACLs had the same shape and named
different groups. `cp -p` succeeded, and the copy kept the entry that it had inherited. Under `mpirun` it gets the original's.

**Cause.** In the rank's user namespace all other users and groups have one id. So the wrapper of `setxattr` took the two ACLs
for equal, and reported success.

**Fix.** A process outside the namespace [reads and writes the ACL](../groups-and-acls.md). An earlier fix compared the directories that the two files had inherited from, and
took two groups with equal rights for one. A descriptor that was opened outside the namespace was tried too, and does not help: the kernel translates the ids for the caller.

**Cost.** One exchange with that process for each ACL that is read, or that the kernel has refused.

**Test.** `process/copy-with-other-acl` and `process/copy-with-nested-acl`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
