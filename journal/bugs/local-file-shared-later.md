# Ranks that first share a local file after they were parted miss it

**Symptom.** Two ranks of one node had not used its disk, and one moved. The other then wrote a file there, which the first did not find. The job exited 0.

**Cause.** Ranks stay together only once one of them has written to the node's disk, or has its working directory there.

**No fix is possible** at the move, as for [input that is not yet used](input-not-yet-used.md): two runs can be alike until then. ferry would have to refuse to part any two ranks.
To stop the job at the later write would also end the jobs whose ranks write only files of their own.
A job script closes the gap by starting the ranks in that directory.

**Test.** `process/local-file-shared-later`.

**Ended.** A group stays together and takes all its local files along, whatever it has used so far: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A review of the manual.
