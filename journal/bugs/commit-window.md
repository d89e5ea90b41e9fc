# A new process that was killed after the grant ended the job

**Symptom.** Only the new process was killed, after the grant and before it had run. The job ended with 137, although the source still had its copy.

**Cause.** The destination said `Committed` before it let the process go, and could not concede from then on.

**Fix.** In part. The destination now says so only after the release, looks at the process just before it keeps the files and lets go, and concedes if it is dead.
`spec/commit.pml` shows that this is safe.

Two parts are left, and stop the job with 125. If the destination's agent or node dies after a grant, no other node can tell whether the rank has
run, so [no fix is possible](../commit.md#the-window-that-remains). And a transfer cannot concede once it has committed if it takes over a lock, or has several ranks:
its source frees a lock only on the word `Committed`, and another of its ranks may already run. Such a process is last looked at just before the commit.
Any process that is killed between the last look and its release counts as killed after the move, and the job ends with 137. The recorder's `snipers` has hit that once.

No order of steps ends this for several ranks. The kernel lets processes go one by one, so one can be killed when another has already run. Their old copies cannot both resume then, and one alone would part the group.
A lone holder of a lock could be saved if its source took the lock back. That has not been tried, and is the only part that is still a bug. The rest is among the limits.
A second reader (a model) has checked these proofs, and found no gap.

**Cost.** The source keeps its frozen copy until the rank has been let go. No message is added.

**Test.** `test_a_restore_target_that_is_killed_after_the_grant_costs_only_the_move` and `destination_test.cpp`.
`test_limit_a_destination_that_dies_within_the_commit_stops_the_job` and `test_limit_the_death_of_a_companions_new_process_stops_the_job` show the limits. The test of a lone lock holder is expected to fail.

**Found by.** The reviews of 0432b01.
