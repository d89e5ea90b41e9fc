# Staged input had another time of modification after a move

**Symptom.** Input was copied to each node with a plain `cp`. A rank that read it again whenever its time changed did so after a drain, and printed 10 for 5.

**Cause.** The rank goes on with the destination's equal copy. `stat` showed the original's numbers and its times of change and birth, but the copy's time of modification.

**Fix.** A regular file that the move has compared shows the original's time, until its own changes. A file that a neighbour may write, and one on a file server, always shows its own.

**Still open.** A staged directory shows the destination's time, and a staged file that is only read shows its mode and owner. A directory's time changes with each file that any arrival brings, so a kept one could hide a neighbour's
new file. A kept mode would not be the one that the kernel applies. To refuse for a time would bar all staging by `cp`.

**Cost.** 8 bytes more for each rule and each known file, so the table and the image have changed. Python may compile a module of a local environment again, since the destination's bytecode has the copy's time.

**Test.** `process/staged-time-differs`. `process/staged-directory-time-differs` is expected to fail.

**Found by.** A tester of the core promises, and a review of the manual.
