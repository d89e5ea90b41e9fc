# A move undid `chmod` of a staged directory

**Symptom.** A rank made a directory private that all nodes had. After a drain it was open to all again.

**Cause.** A directory that the destination had already was left as it was.

**Fix.** The wrappers of `chmod` note a local directory that is older than the rank. After the commit the destination gives its own directory of that name the same mode.
A refusal would have barred every job that unpacks an archive over its working directory.

**Still open.** A change of such a directory's owner, ACL, attributes or flags is still undone, and so is its mode on a file system that keeps no time of birth. No fix was tried for those.

**Cost.** The other processes of that node see the new mode too. The image has changed.

**Test.** `process/staged-directory-mode-undone`. `process/staged-directory-group-undone` is expected to fail.

**Found by.** A review of the manual.
