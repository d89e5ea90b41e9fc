# SIGTERM to one agent of a finished job threw its ranks' output away

**Symptom.** A detached job had succeeded, and one node was shut down. `ferry attach` exited with 125: the node "was lost with the last output of rank 1".

**Cause.** After the job's end an agent that had to quit only waited 10 s for a launcher. No node [takes an exited rank](exited-rank-handed-over-at-end.md) then.

**Fix.** In those 10 s the agent copies its ranks to any open node. That node then no longer counts as finished. The sender keeps
its own copy, so the root waits for one of the two, whichever report it has.

**Cost.** One more field in an exited rank's message. A launcher that attaches soon afterwards waits up to the node timeout for the agent that has gone.
`ferry drain` of such a node still exits with 1.

**Test.** `test_the_output_of_a_job_that_has_ended_outlasts_a_sigterm_to_its_agent`.

**Found by.** A tester of the operator's commands.
