# Ranks that share local files were parted when one new process was killed

**Symptom.** Two ranks passed data through their node's disk. The new process of one was killed during the copy, or connections were reset
in the vote. That rank resumed at the source while the other ran at the destination. The drain and the job exited 0, with a wrong result.

**Cause.** Each rank committed on its own grant. The destination only waited, for at most 2 s, until the others' files had their names,
and did not ask whether those moves had aborted.

**Fix.** Each consent names the move's companions. The destination commits them in one step, when each has a grant, has published its files and
has a living process; otherwise it aborts all (`move::decide`). The source resumes all as soon as it may resume one, and stops the job with 125 if
it ever sees them parted (`MoveGroup`). [More](../commit.md#groups).

**Cost.** `Consent` has a new field, and the agent's state has lost one. If one rank of a group that brings files fails in the vote, the others
are retried too, even those that share nothing.

**Test.** `disks/sharers-parted-in-commit`, `test_fault_matrix_of_groups.py`, `group_commit_test.cpp`, `spec/group.pml`, and the simulator,
which catches two planted bugs.

**Found by.** The reviews of 0432b01.
