# A root that had just returned believed a replaced agent

**Symptom.** The simulator failed 8 of 1.45 million fresh seeds. In three, such as 5708189, a healthy job stopped with 125. In five, such as
5206834, a drained node had a rank. The seeds are those of commit 0432b01.

**Cause.** In the three, the lowest node was drained and restarted, and was a root with an empty table. A replaced agent reached it before its
successor did, with a table in which the ranks were on the root's dead predecessor. All nodes seemed to be in touch, so the loss seemed proved.
The five were the simulator's own error: when a replaced agent finished its drain, the nemesis switched off the successor.

**Fix.** The offer names the replaced agents that the inviting root knows of, and the new agent refuses them from its first message on. The nemesis
switches off only the agent that has finished. To let a new root prove no death for a node timeout would have delayed the error for real deaths.

**Cost.** `Offer` has a new field, with 16 agents at most.

**Test.** "a new root hears a replaced agent first" in `regressions.cpp`, with its planted bug. The eight seeds pass on that commit with this fix.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
