# A local file that a raw system call has written stays behind

**Symptom.** A rank made and closed a file by `syscall`, in a local directory that it had not otherwise used. A drain exited 0, and the rank missed the file.

**Cause.** Only the C library's calls leave notes. In a directory where the rank is known to work, the comparison finds such a file.

**Fix.** None was tried. A wrapper of `syscall` would pass this test, but miss the instruction itself, static programs and io_uring. To see those, ferry would have to stop the rank at each call,
or watch whole disks with fanotify, which needs root. A job script closes the gap by starting the ranks in that directory.

**Test.** `process/raw-write-stays-behind`.

**Ended.** Local files are found by walking, so it does not matter which call wrote them: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A review of the manual.
