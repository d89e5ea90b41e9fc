# A change of mounts let a part of a group leave its shared disk

**Symptom.** Two ranks of one node ran on two stand-in nodes with the same disks. One was allowed to leave for a disk of its own, after nine refusals of the same order.

**Cause.** The placer compares digests of the nodes' mounts, from reports of different ages. Any difference counted as separate disks. That an unrelated mount had just gone in that run is inferred.

**Fix.** For this question, nodes that had equal mounts at their agents' start count as sharing.

**Cost.** Eight bytes in each report.

**Test.** `test_a_new_mount_on_one_node_does_not_free_a_part_of_a_group`.

**Found by.** The test suite.
