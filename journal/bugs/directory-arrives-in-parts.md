# A directory that was published by one rename arrived in parts

**Symptom.** The script packed a checkpoint directory with 128 of its 201 files, and later packed the rest over that archive. A marker that was made by a rename passed its files likewise.

**Cause.** A new directory got its name before its files came, and the order of files ignored renames.

**Fix.** A new directory is staged whole and gets its name by one rename. Files are ordered by their times of change, unless a move or a link has set those.

The first form let the copy of a directory stand for its successor of the same name, which then came as a mix of two checkpoints. A second reader (a model) found that (`files/replaced-directory-arrives-mixed`). The successor is now staged whole too, and gets the name a moment after the old copy has gone.

**Cost.** A new directory with one file that can get no copy waits as a whole. One of over 128 files has a hidden name while it comes.

**Tests.** `files/renamed-directory-arrives-in-parts`, `files/renamed-marker-follows-its-files`.

**Found by.** An independent tester (a model).
