# A repaired machine that took another node's place got two groups' files

**Symptom.** After `replace n0 n3` and `replace n1 n0`, n3 got nothing.

**Cause.** A store names its first node, and a present name went before a former one.

**Fix.** The place counts that the machine had when the files left it. That compares the node's clock with the command's; if they are far apart, the result is the old one. The node's number would be exact, but the store's record has no room for it.

**Cost.** None.

**Test.** `sites/old-machine-in-another-place`.

**Found by.** An independent tester (a model).
