# A kept copy did not mend an older file that the job had only read

**Symptom.** `ferry recover` exited 0 beside last night's version, and `--drop-copies` then removed the only newer one. A directory that the job had closed stayed open. A result with a new owner got an equal twin.

**Cause.** The plan that only adds skipped unchanged input without a look at the node's version, and changed no modes. Another user's equal file never stood for the group's.

**Fix.** An older version gets the group's beside it. A directory gets the group's narrower mode. A file with the group's contents and time is the group's, whoever owns it now, unless it is empty.

**Cost.** None.

**Test.** `returns/dropped-copy-loses-earlier-result`, `returns/kept-copy-opens-private-directory`, `returns/dropped-copy-doubles-given-files` and `returns/parted-ranks-double-given-file`.

**Found by.** An independent tester (a model).
