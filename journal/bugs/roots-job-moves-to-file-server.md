# A job of root's that moved to the file server ended with 125

**Symptom.** The spare served a plain directory that the first node mounted. Any write there after the move was named as a file that would not go home.

**Cause.** Since 42f25a09 another machine's mounts divide nothing, so the search at a rank's end did not know of the first node's.

**Fix.** A server's mount point on the node that was left does not count if this host's directory has a name from before the arrival. A bare mount point still counts.

**Cost.** None.

**Test.** `returns/roots-job-moves-to-file-server`.

**Found by.** An independent tester (a model).

**Later.** An old file in a bare mount point made the spare count as the server, so a result there was not named. [A trial store](../roots-of-root.md) now tells the two apart, in place of that guess (`returns/roots-result-under-first-nodes-mount`).
