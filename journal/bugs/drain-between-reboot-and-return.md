# A node that was drained just after its reboot returned and took ranks

**Symptom.** A drained node rebooted, and was drained again before `ferry watch` had logged in. The drain said that it may lose power. It then got a rank, and its loss of power ended the job.

**Cause.** The drain took the report of the earlier boot for an answer, and nothing recorded the new order. `ferry drain --here` found no job.

**Fix.** Under ssh with automatic rejoin, a drain that finds the host up and without an agent first tries the return itself, and drains the new agent. `ferry drain --here` leaves an empty
file for this boot, and an agent that would return because of a reboot does not start beside it, even if the node had left as an open spare. Under every launcher, a drain waits for an agent that has not joined yet.

`--here` reaches a standing agent that has not joined [in another way](drain-here-before-agent-joins.md).

That left out a node that is still booting, and Slurm. [A later fix](drain-of-absent-node.md) covers them.

**Cost.** One login, for a drain of a drained node that is up and has no agent. One empty file in `/run/lock` or `/tmp` for each boot and user.

**Test.** `test_a_drain_between_a_reboot_and_the_return_keeps_the_node_drained`, and the tests beside it.

**Found by.** A tester of the operator's commands.
