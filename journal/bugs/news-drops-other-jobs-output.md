# One job's return dropped the only copy of another's output

**Symptom.** Two jobs added a line each to one file, and were drained in turn. The first node came back with an empty disk. One line was then on no node, and both jobs exited with 0.

**Cause.** Since 31b42bb5 a job leaves out a file that it has only carried if another job has brought home a later one. A later time was taken to prove a successor.

**Fix.** The note also names the version from which the other job began. Only that version is left out.

**Cost.** None.

**Test.** `returns/news-drops-other-jobs-output`.

**Found by.** An independent tester (a model).
