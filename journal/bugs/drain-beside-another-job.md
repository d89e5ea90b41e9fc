# A drain allowed a node to lose power while another job had ranks there

**Symptom.** `ferry drain --job A NODE` said "may lose power" and exited with 0 while job B of the same user had ranks on NODE. A
script that trusted the status would end B.

**Cause.** The command looked only at the job that it drained.

**Fix.** After the drain it asks the user's other jobs that have an agent on the node. If one has ranks there or needs the node,
the node is reported as one that must stay on. Jobs that the user's contact files do not list are seen only by `ferry drain
--here`.

**Cost.** Where jobs share a node, all but the last of their drains exit with 1, unless they have `--stay-on`. The command waits
for a call to each such agent.

**Test.** `test_a_node_may_not_lose_power_while_another_job_has_ranks_there`.

**Found by.** A tester of operations.
