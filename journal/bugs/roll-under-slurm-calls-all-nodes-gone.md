# After a roll of all nodes under Slurm, no files came home

**Symptom.** Every node had rebooted and returned in a second allocation, and the first had ended. At the job's end ferry called all nodes gone. Each result stayed on the rank's last node, the first nodes kept their outdated files, and the status was 0.

**Cause.** Since 8b5f085b, Slurm's answer that the allocation has no nodes counted as no answer. The nodes of second allocations were then outside. Only `make applications` rolls all nodes with local files, and it had not run since.

**Fix.** Only in part. If the allocation has ended, or all nodes are known to have left it, none is outside. That ends the status 0, and was first taken for the whole fix without a run of the test.
The files still do not come home. Since 8382bc5e an agent in a second allocation refuses them, even when a command asks, and one first node had no agent left. The job ends with 125 and names each store. Taking files that a command sends has not been tried, and nor has `ferry recover` in this state.

**Cost.** None.

**Test.** `test_a_roll_of_all_nodes_leaves_the_results_as_they_are[slurm]`, in `make applications`, an expected failure.

**Found by.** `make applications`.
