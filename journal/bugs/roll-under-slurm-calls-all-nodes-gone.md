# After a roll of all nodes under Slurm, no files came home

**Symptom.** Every node had rebooted and returned in a second allocation, and the first had ended. At the job's end ferry called all nodes gone. Each result stayed on the rank's last node, the first nodes kept their outdated files, and the status was 0.

**Cause.** Since 8b5f085b, Slurm's answer that the allocation has no nodes counted as no answer. The nodes of second allocations were then outside. Only `make applications` rolls all nodes with local files, and it had not run since.

**Fix.** If the allocation has ended, or all nodes are known to have left it, none is outside.

**Cost.** None.

**Test.** `test_a_roll_of_all_nodes_leaves_the_results_as_they_are[slurm]`, in `make applications`.

**Found by.** `make applications`.
