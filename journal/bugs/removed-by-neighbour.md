# A file that one rank of a group had put aside was back after a drain

**Symptom.** Rank 1 rewrote a staged file, both ranks of the node moved, and rank 0 renamed it. After another drain the name existed again, with the staged contents.

**Cause.** Each rank's comparison left out the paths of its neighbours' earlier copies and removed originals, for their own moves to check. Here each left the path to the other.

**Fix.** Where the source has nothing under such a path, the comparison passes over only what the neighbour's arrival will remove: a copy with that stamp, a directory with that birth, or a file with the
original's digest.

**Cost.** Such moves need `--accept local-files`. The source looks once at each of its neighbours' earlier paths, for each rank.

**Test.** `process/removed-by-neighbour`.

**Found by.** A tester of files and directories, with a fuzzer.
