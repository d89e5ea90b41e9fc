# A move made `tar` fail with "file changed as we read it"

**Symptom.** `tar` exited 1 if its rank moved while it read a file on a local disk, and a script under `set -e` ended the job.

**Cause.** The file's copy had a new time of change, which no call can set.

**Fix.** The rule that gives a copy its original's inode number has the original's times of change and birth too. The preloaded library shows them until the copy changes after the rank's arrival.

**Cost.** One more `statx` in the freeze for each local file that the rank has open or has written; not measured. A rule has 56 bytes in place of 32. A change of mode alone within the first tick of the clock after the move leaves the old time.

**Test.** `process/tar-in-the-freeze`, and `state/file_times`.

**Found by.** The reviews of 0432b01.
