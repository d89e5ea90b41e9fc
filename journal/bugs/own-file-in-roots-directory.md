# The user's file in a directory of root's stayed behind

**Symptom.** A prolog had staged a restart file in `/scratch/case`, on a disk that everybody may write, and had given the user only the file. The drain exited 0. The rank then read the spare's older version, and its result stayed there.

**Cause.** In another user's directory that the user may not write, the walk looked only at subdirectories, since the user can have made no file there. It can own one.

**Fix.** The walk looks at every entry.

**Cost.** The first walk of a shared root asks for the status of each file in other users' readable directories.

**Test.** `returns/own-file-in-roots-directory`.

**Found by.** An independent tester (a model).
