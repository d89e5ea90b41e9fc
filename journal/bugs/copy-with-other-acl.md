# `cp -p` succeeded although the copy had another group's ACL

**Symptom.** An ordinary user's rank copied a file between two directories whose default ACLs had the same shape and named
different groups. `cp -p` succeeded, and the copy kept the entry that it had inherited. Under `mpirun` it gets the original's.

**Cause.** In the rank's user namespace all other users and groups have one id. So the wrapper of `setxattr` took the two ACLs
for equal, and reported success.

**Fix.** A wrapper of `getxattr` notes where an ACL with such ids was read. The wrapper of `setxattr` reports success only if both files lie
below one directory, from which every directory on the way has a default ACL of that shape. Otherwise the kernel's `EINVAL` stands, and `cp` says so.

**Still open.** A directory within such a tree may name another group with the same rights. Only a process outside the namespace could tell,
and the rank's children have no way to ask one. That would take a process for each rank, or a service of the agent's, and has not been built. To succeed only within one directory
would make `cp -rp` fail in every project's tree. A descriptor that was opened outside the namespace was tried, and does not help: the kernel translates the ids for the caller, and gives -1.

**Cost.** `cp -p` between two such trees now fails even if they name the same group. Reading or setting such an ACL costs a call for each directory above the file that has one.

**Test.** `process/copy-with-other-acl`. `process/copy-with-nested-acl` is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
