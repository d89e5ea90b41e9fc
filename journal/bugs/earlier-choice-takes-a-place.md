# An earlier step's list cost the model a node

**Symptom.** After a step on the working nodes and the hand-back of the spare, "rank 1 reads part 0", with status 0.

**Cause.** The model's new host file equalled the step's list, and so was not completed. A working node became the spare.

**Fix.** The list [stands for the earlier line's](gone-spare-reorders-new-host-file.md) that had as many spares.

**Cost.** None.

**Test.** `sites/earlier-choice-takes-a-place`.

**Found by.** An independent tester (a model).
