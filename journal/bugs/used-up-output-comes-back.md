# Output that the script had used up came back

**Symptom.** A file that was open at the drain got its final name later. The script joined and removed its copy, and the return brought it back, so the results had those days twice. If the group had linked such a file, the two names came home as separate files.

**Cause.** The group's file still counted as the one that had left, so the return gave the node's old inode its name.

**Fix.** A copy in an inode of its own takes the place of the file that left, under all the group's names for it.

**Cost.** None.

**Tests.** `files/used-up-output-comes-back`, `audit/early-copy-parts-hard-link`.

**Found by.** An independent tester (a model).
