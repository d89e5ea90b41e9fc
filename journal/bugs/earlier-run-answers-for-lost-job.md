# ferry attach printed an earlier run's output for a job that was lost

**Symptom.** A shutdown had saved a detached run's output. The next run's nodes died, and `ferry attach` printed the first run's output and exited 0.

**Cause.** Since dfa87e08 any saved job of that name stood in for a job that was not running.

**Fix.** A launch marks what is saved. That then needs the job's id, which `ferry attach` prints.

**Cost.** Only a launch with the same `$FERRY_HOME` marks it.

**Test.** `control/earlier-run-answers-for-lost-job`.

**Found by.** An independent tester (a model).
