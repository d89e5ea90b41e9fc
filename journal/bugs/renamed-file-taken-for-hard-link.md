# A drain failed for a hard link that did not exist

**Symptom.** The rank kept replacing two files on ext4.

**Cause.** Two paths with one inode number counted as links, though the number had only been used again.

**Fix.** While the rank runs, a hard link needs a link count above one. A refusal of the forecast is final only the second time.

**Cost.** A lasting refusal takes a second attempt, 0.1 s later.

**Test.** `disks/renamed-file-taken-for-hard-link`.

**Found by.** The reviews of 0432b01.
