# SIGTERM to an agent of a failed job threw its ranks' output away

**Symptom.** A detached job had failed, and one node was shut down. `ferry attach` printed no line of that node's ranks, and said nothing of it.

**Cause.** The agent copied only the ranks that count as exited. The one that fails, and those that are ended with it, do not.

**Fix.** It copies every rank whose processes are gone. A node takes such a rank once it knows of the job's end.

**Cost.** None.

**Test.** `test_the_output_of_a_job_that_has_failed_outlasts_a_sigterm_to_its_agent`.

**Found by.** A tester of recent fixes.
