# Ranks that handed each other temporary files were parted

**Symptom.** In each step one rank sent its neighbour the name of a file from `mkstemp`. After a drain between steps the neighbour found no file.

**Cause.** A temporary file counted only while it existed.

**Fix.** Two ranks stay together if one has removed a temporary file or directory, and the other has read there a new file that is not its own, and that was private or in a new directory.

Each half alone was tried first, and bound ranks that share nothing: the first those with common input (`process/gettempdir-bars-drain`), the second those that read a renewed token
(`process/renewed-token-parted`, `process/renewed-token-joined`, `process/private-input-parted`). Testers of the fixes found both.
What a move has brought does not count as new (`process/private-input-and-gettempdir`, `process/brought-input-and-gettempdir`).

**Still open.** A file that the reader only tests for does not count (`process/temporary-only-tested-parted`). The first attempt went by lookups, and is the one that barred plain drains.
Nor does one that the neighbour only writes, or that all may read (`process/temporary-filled-by-neighbour`, `process/readable-temporary-parted`), or one that a move has brought (`process/temporary-handed-over-across-move`).

**Cost.** Such ranks need `--accept local-sharing` to be parted. So do ranks that read a renewed token where one has had a temporary file (`process/renewed-token-and-gettempdir`, expected to fail). The first opening of a local file takes two more system calls.

**Test.** `process/temporary-parted`, `process/temporary-directory-parted`, `process/temporary-in-subdirectory-parted`, `process/temporary-in-tmp-parted`.

**Ended.** A group stays together, so nothing has to guess whether its ranks hand each other files: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A tester of moves.
