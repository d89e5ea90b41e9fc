# Ranks that handed each other temporary files were parted

**Symptom.** In each step one rank sent its neighbour the name of a file from `mkstemp`. After a drain between steps the neighbour found no file.

**Cause.** A temporary file counted only while it existed.

**Fix.** Reading counts as a change if the file, or its directory, is private, younger than the rank's stay, and not the rank's own. A first attempt went by the directory in which one rank had removed temporary files and another had read. It also bound ranks that only share their input (`process/gettempdir-bars-drain`), as a tester of that fix found.

**Cost.** Such ranks need `--accept local-sharing` to be parted.

**Test.** `process/temporary-parted`, `process/temporary-directory-parted`, `process/temporary-in-tmp-parted`.

**Found by.** A tester of moves.
