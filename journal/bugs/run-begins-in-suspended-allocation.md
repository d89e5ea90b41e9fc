# A run in a suspended allocation asked for nodes that were gone

**Symptom.** Under `salloc`, a script reached its next `ferry run` while the allocation was suspended. The run waited for an agent on a node that had left, and gave 125 after 120 s.

**Cause.** Slurm was asked only about running jobs, and its empty answer was read as "no node is gone". The return of files read it so too.

**Fix.** The question covers suspended jobs, so the run asks for the right nodes. That was not enough: an `srun` that has met the suspension sleeps for a minute or more, and the agents have two to start.
So the run now waits for the resumption before it chooses its nodes, and says so.

A suspension can also begin after that question. So the run asks again while it waits for its agents, and their two minutes start anew whenever the allocation is suspended.

**Cost.** One more `squeue` for each launch in an allocation, and one every 2 s while it waits.

**Test.** `control/run-begins-in-suspended-allocation` and `test_a_suspension_does_not_use_up_the_agents_time_to_start`.

**Found by.** An independent tester (a model).
