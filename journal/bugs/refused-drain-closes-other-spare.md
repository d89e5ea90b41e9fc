# A refused drain closed another job's spare

**Symptom.** The drain exited 1, since a third job had ranks on the machine. The second job had lost its spare all the same.

**Cause.** Other jobs' spares were closed before their needs were asked.

**Fix.** The needs of the jobs that have an agent there come first. To undo the closing afterwards was rejected, since somebody may have drained that spare meanwhile. A need that only the verdict finds, such as a launcher's, still leaves the spare closed, and the drain says so.

**Cost.** One more question to each such job.

**Test.** `late/refused-drain-closes-other-spare`.

**Found by.** An independent tester (a model).
