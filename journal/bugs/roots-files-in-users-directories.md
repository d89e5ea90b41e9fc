# A job of root's left its files in another user's directories behind

**Symptom.** The local disk belonged to the machine's ordinary user, or `tar` had unpacked the case in `/tmp` with that owner. A job of root's kept a log beside its working directory. The drain exited 0, the log lost its earlier lines, and the later ones stayed on the spare.

**Cause.** Root did not search other users' directories in a shared root, since it may write in them all and so would have taken them all. Its watch took everything below a root for travelling.

**Fix.** Root searches them, and takes one only if it owns something there. The directories above the working directory that have its owner count as the job's, so that a file which root rewrites in place travels too.

**Cost.** The first walk of a job of root's lists other users' trees in shared roots. One that works in a user's tree carries as much of it as that user's job would.

**Test.** `returns/roots-files-on-users-disk`, `returns/roots-files-in-users-directory`, `returns/root-rewrites-users-file`.

**Found by.** An independent tester (a model).

**Later.** In any other tree of another user's, a file of that user's that root had changed in place stayed behind. [The watch now notes such files](../roots-of-root.md), and they refuse the move (`returns/root-rewrites-strangers-file`). On a disk that cannot be watched, every such file counts that has changed during the job (`returns/root-rewrites-file-on-unwatched-disk`).
