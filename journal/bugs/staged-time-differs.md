# Staged input has another time of modification after a move (open)

**Symptom.** Input was copied to each node with a plain `cp`. A rank that read it again whenever its time changed did so after a drain, and printed 10 for 5.

**Cause.** The rank goes on with the destination's equal copy. `stat` shows the original's numbers and its times of change and birth, but the copy's time of modification.
A staged directory also shows the destination's time, and a staged file that is only read shows its mode and owner.

**Fix.** None. An attempt showed the original's time for each compared file that the rank had seen. All other files still showed the destination's times, so an index that was newer
than its data on every node seemed outdated. That was no better, and was undone. A true fix needs the time of each file that the rank may yet look at.

A directory's time changes with each file that any arrival brings, so a kept one could hide a neighbour's new file. A kept mode would not be the one that the kernel applies.
To refuse for a time would bar all staging by `cp`. Staging by `cp -p` avoids the bug for files.

**Cost.** None.

**Test.** `process/staged-time-differs` and `process/staged-directory-time-differs` failed until the end below. `process/staged-times-keep-their-order` fails with the attempt.

**Ended.** Staged input travels with its times and modes: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A tester of the core promises, and a review of the manual. A tester of the attempt found its fault.
