# The watch took slow agents for the job's end

**Symptom.** `ferry watch` exited with 0 and no word if it had to fetch the job's key and got no answer in 10 s. No node then came back, and under Slurm none was drained.

**Cause.** Any failure of its first look at the job counted as the job's end.

**Fix.** It tries again for as long as the contact file is there and the nodes do not deny the job.

This was first suspected of one failure of `test_a_drain_during_a_reboot_keeps_the_node_drained`. That was wrong: there the key is on the disk. That test passed 108 times in a row under load, and its one failure is not explained.

**Cost.** None.

**Test.** `test_a_watch_waits_for_agents_that_are_silent_at_its_start`.

**Found by.** A developer (a model), by reading.
