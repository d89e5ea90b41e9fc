# Ranks that moved together saw different inode numbers for one file

**Symptom.** Two ranks chose one writer for each distinct `st_ino`. After their node was drained, both wrote a new file.

**Cause.** Each rank drew its own random mask for the inode numbers of the new node's disk.

**Fix.** The mask is a hash of the source, the number of moves and the device, so ranks that move together get the same.

**Still open.** A file that only one of them had used before the move keeps its old number for that rank alone (`process/ids-of-neighbours-file`). The shared mask does not reach it: the ranks would have to merge their tables within the commit. That was not tried.

**Cost.** None.

**Test.** `process/ids-in-group`.

**Found by.** A tester of moves.
