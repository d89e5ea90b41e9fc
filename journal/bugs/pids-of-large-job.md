# Children of two ranks on one node had the same pid in a job of over 128 ranks

**Symptom.** With no move and a `pid_max` of 32,768, two of 129 ranks on one node gave their children equal pids. So would ranks 0 and 128 of a job that is dealt out to 128 nodes in turn.

**Cause.** A large job had 128 ranges of pids, and a rank's number chose one.

**Fix.** There are at least as many ranges as ranks start on the fullest node, and the ranks take them node by node. So ranks that start together never share one.
Ranks from different nodes may, as under `mpirun`.

A static program does not ask for the counter to be set back. The keeper [looks by itself, and stops the job if that was too late](../child-pids.md#static-programs).

**Cost.** With over 128 ranks on a node, the ranges are smaller than 250. A rank's identity, which is part of a move's messages, has two more fields.

**Test.** `limits/pids-of-large-job`, `limits/pids-of-static-program` and `limits/pids-of-patient-static-program`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
