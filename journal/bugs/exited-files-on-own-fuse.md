# "May lose power" was said of a node with an exited rank's result on its own FUSE disk

**Symptom.** Each node had a FUSE disk of its own. A rank wrote its result there and exited, and the node's drain exited with 0.

**Cause.** The files of exited ranks were looked for on another node only if their kind of file system is known to be local. All other kinds were taken for file servers.

**Fix.** Only the known kinds of file server are. For any other file system that the rank has written, the node that takes the rank over makes the test that a running rank gets.

**Cost.** The notes of such a file system do not have every file. So its node needs `--accept exited-files` even once the files have been removed.

**Test.** `process/exited-files-on-own-fuse`, and `process/exited-files-on-shared-fuse` for the drain that must still succeed.

**Found by.** A tester of the moves of files.
