# `cp -p` succeeds although the copy has another group's ACL

**Symptom.** An ordinary user's rank copied a file between two directories whose default ACLs had the same shape and named
different groups. `cp -p` succeeded, and the copy kept the entry that it had inherited. Under `mpirun` it gets the original's.

**Cause.** In the rank's user namespace all other users and groups have one id. So the wrapper of `setxattr` takes the two ACLs
for equal, and reports success.

**Fix.** None yet. Only a process outside the namespace can tell them apart. Without the wrapper `cp -p` fails under every such
ACL, and the copy has the same inherited entries.

**Test.** `process/copy-with-other-acl`, which is expected to fail.
