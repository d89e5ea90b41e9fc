# A move undoes `chmod` of a staged directory (open)

**Symptom.** A rank made a directory private that all nodes had. After a drain it was open to all again.

**Cause.** A directory that the destination has already is left as it is. So a change of its owner, ACL, attributes or flags is undone too.

**Fix.** None. In an attempt, the wrappers of `chmod` noted the directory, and the destination gave its own of that name the same mode. That took the right to write from a rank
which lived there, and ended the job. It also opened a spare's private directory to other users. Both are worse, so it was undone.
A refusal would bar every job that unpacks an archive over its working directory.

**Cost.** None.

**Test.** `process/staged-directory-mode-undone` and `process/staged-directory-group-undone` are expected to fail. `process/chmod-hits-resident` and `process/chmod-opens-spares-directory` fail with the attempt.

**Found by.** A review of the manual. A tester of the attempt found its faults.
