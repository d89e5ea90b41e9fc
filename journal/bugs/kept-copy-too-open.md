# A kept copy put private files into an open directory

**Symptom.** After a second delivery to a disk from a backup, another user could read a file whose directory the rank had given another group, or had made with mode 700.

**Cause.** Only the modes were compared, and only for directories that were there at the move.

**Fix.** Group and attributes count too. A directory that the group has made gets the group's rights.

**Cost.** A second delivery closes such a directory again if the user has opened it since.

**Test.** `returns/kept-copy-keeps-old-group`, `returns/kept-copy-fills-open-directory`.

**Found by.** An independent tester (a model).
