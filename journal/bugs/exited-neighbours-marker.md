# A drain parted a rank from an exited neighbour's directory or link

**Symptom.** A rank made an empty directory and a symbolic link on its node's disk, and exited. After a drain its neighbour found neither, and the job exited 0.

**Cause.** Of an exited neighbour's notes, only regular files counted.

**Fix.** All that it has made counts. A directory counts if it is younger than the rank's notes, so only where both file systems keep times of birth.

**Cost.** Such a move needs `--accept exited-files`.

**Test.** `process/exited-neighbours-marker`.
`process/exited-neighbours-directory-without-birth` failed until the end below.

**Ended.** An exited neighbour's files travel with the group, which needs no times of birth: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A tester of recent fixes.
