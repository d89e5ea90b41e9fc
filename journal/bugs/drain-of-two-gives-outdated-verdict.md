# A drain of several nodes gave an outdated verdict

**Symptom.** It said that a node may lose power to which it had just moved a rank.

**Cause.** It trusted each node's answer, although somebody had undrained that node since.

**Fix.** Each node is asked again for [the verdict](../holds.md#the-verdict).

**Cost.** One more call for each node.

**Test.** `operator/drain-of-two-gives-outdated-verdict`.

**Found by.** An independent tester (a model).
