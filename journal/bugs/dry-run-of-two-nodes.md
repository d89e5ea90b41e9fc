# `--dry-run` of several nodes promised too much

**Symptom.** It planned a move to a node that was to be drained too, or gave one free slot to two ranks, and exited 0. The drain then
failed.

**Cause.** Only a real drain cordons its nodes first, and each node's dry run booked and released room on its own.

**Fix.** The command asks the nodes in turn. Each order names all the nodes to drain and the moves planned so far, and the agent places its
ranks as if those had happened.

**Cost.** A dry run of several nodes takes the sum of their times. Orders and their answers have a new field.

**Test.** `security/dry-run-of-two-nodes` and `security/dry-run-of-one-slot`.

**Found by.** The reviews of 0432b01.
