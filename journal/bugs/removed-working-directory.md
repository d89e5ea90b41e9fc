# A process in a removed directory refused the drain

**Symptom.** A shell that had removed its working directory kept its rank from moving.

**Cause.** The destination entered the directory by its path.

**Fix.** A removed directory stays empty, and only `..` leads out of it. The destination makes one in the same parent, removes it, and puts back the parent's time of modification.

**Cost.** The directory has another inode number and mode, and another name in `/proc`. The refusal stays on a file server, and if the parent is removed too or cannot be written.

**Test.** `home/removed-working-directory` and `home/removed-working-directory-is-left`. The unit test `RemovedDirectory` now removes the parent too.

**Found by.** An independent tester (a model).
