# Ranks that handed each other temporary files were parted

**Symptom.** In each step one rank sent its neighbour the name of a file from `mkstemp`. After a drain between steps the neighbour found no file.

**Cause.** A temporary file counted only while it existed.

**Fix.** Reading counts as a change if the file, or its directory, is private, younger than the rank's stay, and not the rank's own. A first attempt went by the directory in which one rank had removed temporary files and another had read. It also bound ranks that only share their input (`process/gettempdir-bars-drain`), as a tester of that fix found.

**Still open.** A file that the reader only tests for, or one in a plain subdirectory of the private directory, does not count. `process/temporary-only-tested-parted` and
`process/temporary-in-subdirectory-parted` are expected to fail. A wider rule was not tried, since both rules so far have also bound ranks that share nothing but input.

**Cost.** Such ranks need `--accept local-sharing` to be parted.

**Test.** `process/temporary-parted`, `process/temporary-directory-parted`, `process/temporary-in-tmp-parted`.

**Found by.** A tester of moves.
