# After a group's move, a reader no longer saw what its neighbour wrote

**Symptom.** Two ranks of a node had a staged file open, one to read and one to append, with nothing written yet. After a drain the reader never saw the new bytes.

**Cause.** Each rank's move decided for itself. The reader took the destination's equal file. The writer's file travelled, and replaced that one as a copy of its original.

**Fix.** A file of which a neighbour has an original, and which counts as written for that neighbour, counts as written for its readers too. They then share the one copy that travels.
That is left out with `--accept local-sharing`, since the writer may then stay and must keep its file.

**Cost.** Two looks into each neighbour's notes for each local file that a rank has open to read.

**Test.** `process/reader-parted-from-writer`.

**Found by.** A tester of files and directories, with a fuzzer.
