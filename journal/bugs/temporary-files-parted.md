# Ranks that handed each other temporary files were parted

**Symptom.** In each step one rank sent its neighbour the name of a file from `mkstemp`. After a drain between steps the neighbour found no file.

**Cause.** A temporary file counted only while it existed.

**Fix.** Ranks stay together if one has removed a temporary file or directory where the other has read. In a directory like `/tmp`, using a private file that is younger than the rank, and not its own, counts as changing it.

**Cost.** Such ranks need `--accept local-sharing` to be parted.

**Test.** `process/temporary-parted`, `process/temporary-directory-parted`, `process/temporary-in-tmp-parted`.

**Found by.** A tester of moves.
