# An exited rank's static output is missed if its path is built into the program

**Symptom.** A rank's script ended with a static program, which wrote the only copy of its result to the node's own disk. The path was neither in its working directory nor in its arguments. The drain said that the node may lose power.

**Cause.** A static program passes no wrapper, so ferry [searches the places that it knows](exited-static-output-elsewhere.md). The file is [synced](static-helper-not-synced.md), but nobody is told that it is there.

**Fix.** None. Two were tried. To refuse whenever an exited rank has run a static program passes the test, but refuses as well if that has written nothing. `ldconfig` is such a program, and Python's `find_library` runs it.
A search of a whole disk with 650,000 files took 12 s, and found 8,839 that had changed in the last minute, with nothing to show whose they were. fanotify would show that, but only to root.

**Cost.** None.

**Test.** `process/exited-static-output-built-in`.

**Ended.** When no rank is left to take the files along, a walk finds any that has changed since the job began, and the drain is refused under `exited-files`: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** The fixer of an earlier bug, by reading.
