# "May lose power" was said of the only copy of a static program's result

**Symptom.** A rank's script ended with a static program, which wrote a file in a local working directory. The drain of that node exited 0.

**Cause.** For a rank that has exited, ferry looked only at its notes of written paths, and a static program leaves none.

**Fix.** The start of a static program notes the working directory as one that the rank works in. After the rank's exit, each file in such directories that has changed since that start counts as the rank's.

**Cost.** The drain walks those directories. Another process's new file there also needs `--accept exited-files`. A running rank's move now compares the directories in which it has started a static program.

**Test.** `process/exited-ranks-static-helper`.

**Found by.** A tester of files and directories.
