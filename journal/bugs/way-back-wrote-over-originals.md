# The way back overwrote originals before its commit

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** A stop on the way back left an older version of a synced log under its name. A line that a script had added to a moved rank's file was silently lost.

**The cause.** The way back wrote the originals at the start of its copy, and did not ask whether they had changed. After an abort, the return took that write for an outsider's.

**The fix.** The changes wait in a spool until the commit is granted, and an abort undoes them. A version that somebody else has written is kept beside the rank's. See [the files of a parted group](../files-of-a-parted-group.md).

**The tests** are `audit/stop-on-the-way-back`, `waves/way-back-overwrites-scripts-line` and the tests `PartedFiles.TheWayBack*`.
