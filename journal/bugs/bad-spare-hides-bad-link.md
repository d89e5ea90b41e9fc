# In a small job, a spare with a bad link hid a node with one

**Symptom.** Of five nodes, one with a rank and the spare each lost 2% of their packets. The first was not named in 120 s; alone it is named in about 20.
The recorder's scenario `laggards` found it (P97). It cost only time.

**Cause.** A round of probes compares the node's paths with the path between two peers. Every other round had the spare in that reference, and so looked good.
Two good rounds came before three bad ones, and ended the check.

**Fix.** A round counts for nothing if the node's paths are still far worse than the reference of the last bad round.

**Cost.** Such a check takes up to six rounds. Two spoilt rounds in a row at its start still end it.

**Test.** `BadLink.ABadSpareHidesNoBadNodeOfASmallJob`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
