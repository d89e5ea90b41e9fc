# Children of two ranks on one node had the same pid in a job of over 128 ranks

**Symptom.** With no move and a `pid_max` of 32,768, two of 129 ranks on one node gave their children equal pids. So would ranks 0 and 128 of a job that is dealt out to 128 nodes in turn.

**Cause.** A large job had 128 ranges of pids, and a rank's number chose one.

**Fix.** There are at least as many ranges as ranks start on the fullest node, and the ranks take them node by node. So ranks that start together never share one.
Ranks from different nodes may, as under `mpirun`.

**Still open.** A static program does not ask for the counter to be set back, so its children run on into the next range. No fix is possible: the kernel has no upper bound for a
namespace's pids before Linux 6.14, and tells the keeper of no fork. From 6.14 on a range has 1,000 pids or more for up to 4,096 ranks.

**Cost.** With over 128 ranks on a node, the ranges are smaller than 250. A rank's identity, which is part of a move's messages, has two more fields.

**Test.** `limits/pids-of-large-job`. `limits/pids-of-static-program` is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
