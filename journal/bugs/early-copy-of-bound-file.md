# An early copy parted the two paths of a file that is mounted twice

**Symptom.** A rank was back on its first node, and wrote a file that a bind mount also shows at another path. After some seconds it read an old version there, with status 0.

**Cause.** The early copy replaced the node's own file by a rename. The kernel then drops the mounts on that file in all other namespaces, and the rank's view of the second path was one.

**Fix.** Such a file gets no early copy, and waits for the return.

**Test.** `process/early-copy-of-bound-file`. `process/root-writes-through-bound-file` showed it first, under load.

**Found by.** A second reader (a model).
