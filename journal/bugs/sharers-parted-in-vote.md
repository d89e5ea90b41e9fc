# Ranks that share local files were parted when one could not name its files

**Symptom.** Another file took the name of one that a rank brought. That rank stayed, its neighbour moved, and one of them read old values.
The job exited 0.

**Cause.** The destination kept a set of the arrivals whose files had no names yet. A move that failed left that set just as one that succeeded.

**Fix.** The set is gone. Publishing is a step of `move::Destination`, and companions commit
[together or not at all](sharers-parted-in-commit.md).

**Cost.** None beyond that fix's.

**Test.** `control/sharers-parted-in-vote`, and the fault "name taken" in `test_fault_matrix_of_groups.py`.

**Found by.** The reviews of 0432b01.
