# A job ended with the connection of `ssh NODE ferry attach`

**Symptom.** The ssh client was killed, and a detached job stopped. `ferry attach | head` did the same.

**Cause.** A closed pipe ended the job, as in a pipeline with `ferry run`.

**Fix.** For `ferry attach` a closed pipe is a write error like any other: the command ends, and the output waits for the next launcher.

**Cost.** None.

**Test.** `test_a_job_outlasts_the_reader_of_attach`.

**Found by.** A tester of the operator's commands.
