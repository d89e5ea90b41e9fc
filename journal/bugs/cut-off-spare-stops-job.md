# A spare that had been cut off stopped a healthy job

**Symptom.** In the tree's random faults, a job ended with 125 for a node that had moved its ranks away before its agent died. It took 6 of 1,500 seeds, all beyond the 100 that the test runs.

**Cause.** The spare was its own root, and had long missed every rank. When the launcher told it of the death, the rule for a rank last seen on a dead node held at once, and its ending was binding.

**Fix.** That rule needs a root that has had ranks in sight, or the launcher, for the whole brief timeout. All 1,500 seeds pass.

**Cost.** A job with no launcher that has lost all its hosts, and has a silent node, ends after the whole node timeout. A part with ranks or the launcher [made the same mistake](drained-during-a-cut.md).

**Test.** `TreeOutage.ASpareThatWasCutOffDoesNotStopTheJobForANodeThatDiedEmpty`, `TreeInAStorm.StopsNoHealthyJobAndDeliversEachSignalOnce`.

**Found by.** More seeds of that test.
