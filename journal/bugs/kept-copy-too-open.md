# A kept copy put private files into an open directory

**Symptom.** After a second delivery to a disk from a backup, another user could read a file whose directory the rank had given another group, or had made with mode 700.

**Cause.** Only the modes were compared, and only for directories that were there at the move.

**Fix.** None. This attempt (0c6058ce) was undone: Group and attributes count too. A directory that the group has made gets the group's rights.

An independent tester (a model) showed a worse bug. A second delivery also opened a directory that the user had closed since (`returns/dropped-copy-opens-closed-directory`, `returns/dropped-copy-removes-acl`).

**Cost.** None now. Of the attempt: A second delivery closes such a directory again if the user has opened it since.

**Test.** `returns/kept-copy-keeps-old-group`, `returns/kept-copy-fills-open-directory`. These cases are expected failures.

**Found by.** An independent tester (a model).
