# Starting a program ended the rank's locks on its file

**Symptom.** After a move, a rank's `fcntl` lock on a tool was gone once it had started that tool.

**Cause.** [Dropping a program's outdated pages](fuse-keeps-pages.md) opened and closed the file, and any close ends the process's POSIX locks on it.

**Fix.** A process that holds such a lock has the file open, and that descriptor is used. A child would have done too, but it takes a pid that an undisturbed run gives to the program's next child.

**Cost.** After a move, one listing of the descriptors for each such file.

**Test.** `process/lock-on-program`.

**Found by.** A tester of recent fixes.
