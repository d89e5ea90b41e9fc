# Input that no rank has used yet can differ after a move

**Symptom.** After a move a rank opens a local file for the first time, and finds the destination's. The file is in a directory that no rank had touched, or a process outside the job
had it open for writing only.

**Cause.** Only the directories in which the rank has worked are compared, and there a file that an outsider writes counts as a log until the rank reads it.

**No fix is possible.** Two runs can be alike up to the move, while one opens the file later and the other never does. Which one it is may depend on input that has not come yet. ferry must
give both the same answer, so it would have to refuse every move between nodes whose disks differ anywhere. All do, if only by their logs.
A job script closes the gap by having a rank read the file, or list the directory, at its start.

**Test.** `tests/system/test_local_directories.py -k no_rank_has_used`.

**Ended.** All of the user's local files travel, used or not: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
