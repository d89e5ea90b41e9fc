# A node that served its disk to the destination could not be drained

**Symptom.** The move was refused until the directory was declared `--same-everywhere`. Release 0.2 had moved such ranks.

**Cause.** [The fix for a private copy of a shared directory](file-server-is-a-node.md) learned that both nodes see one directory only after the first pass, when it could only refuse.

**Fix.** Before the first pass, the destination makes a trial store in each root that is not on a local disk there. A root in which the source sees it stays behind, so the ranks go on sharing it. The later check remains for a mount behind a symbolic link, and for one that did not answer.

**Cost.** One round trip, only if the destination has such a mount, and 5 s more for each that hangs. A dry run still counts that root's files.

**Test.** `control/mount-hangs-in-freeze`, `memory/destination-disk-hangs-in-freeze`, `sites/file-server-is-a-node`.

**Found by.** An independent tester (a model).
