# A kept copy put private files into an open directory

**Symptom.** After a second delivery to a disk from a backup, another user could read a file whose directory the rank had given another group, or had made with mode 700.

**Cause.** Only the modes were compared, and only for directories that were there at the move.

**Fix.** A file that a second delivery adds below a directory which may admit more users than the copy's loses its group's and others' rights, before it gets its name. The directory is not touched for that.

An earlier attempt (0c6058ce) was undone: Group and attributes count too. A directory that the group has made gets the group's rights.

An independent tester (a model) showed a worse bug. A second delivery also opened a directory that the user had closed since (`returns/dropped-copy-opens-closed-directory`, `returns/dropped-copy-removes-acl`).

**Cost.** Such a file is private even if the user has opened the directory on purpose, or has only changed its extended attributes. Its name can be seen. A successor is not covered.

**Test.** `returns/kept-copy-keeps-old-group`, `returns/kept-copy-fills-open-directory`, `returns/kept-copy-fills-directory-of-prolog`.

**Found by.** An independent tester (a model).
