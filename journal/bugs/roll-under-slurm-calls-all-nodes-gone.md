# After a roll of all nodes under Slurm, no files came home

**Symptom.** Every node had rebooted and returned in a second allocation, and the first had ended. At the job's end ferry called all nodes gone. Each result stayed on the rank's last node, the first nodes kept their outdated files, and the status was 0.

**Cause.** Since 8b5f085b, Slurm's answer that the allocation has no nodes counted as no answer. The nodes of second allocations were then outside. Only `make applications` rolls all nodes with local files, and it had not run since.

**Fix.** If the allocation has ended, or all nodes are known to have left it, none is outside. That ends the status 0, and was first taken for the whole fix without a run of the test.
Two more causes then gave 125. Since 8382bc5e an agent in a second allocation refused the files even when a command asked. And a first node that was an idle spare had ended its agent, and so its allocation, before the launcher called.

Such an agent now refuses only what a holder sends by itself, since only a command knows whether the first allocation lasts. Having refused, it stays until a command has called, or for 40 s.
`ferry recover` of a job that waits for `ferry attach` now also keeps the files inside a first allocation that lasts, which the refusal used to do for it (`sites/recover-beside-second-allocation`).
The agent could have asked Slurm itself, but it has no `squeue` in a container, and a thousand agents would ask at once.

**Cost.** With no launcher, a second allocation can outlast its job by 40 s.

**Test.** `test_a_roll_of_all_nodes_leaves_the_results_as_they_are[slurm]`, in `make applications`, and `sites/first-allocation-ends-before-job`.

**Found by.** `make applications`.
