# `ferry stop` succeeded although the files could not go home

**Symptom.** The drained first node's disk was full. `ferry stop && cp restart ...` took the old file, with no message.

**Cause.** The command took the launcher's end for the files' return. A stopped job's status is 143 whatever becomes of its files.

**Fix.** At its end the command reads the job's records, and fails if a store that ranks have used is stranded.

**Test.** `tools/stop-succeeds-with-files-away`.

**Found by.** An independent tester (a model).
