# A node that had missed a replacement never joined the others again

**Symptom.** A node was cut off while another machine took a node's place. It then had all the ranks, and the new machine was the root of the other nodes. The two trees never merged. The nodes without ranks gave up, and the job forgot the replacement.

**Cause.** A root that misses no rank looks for nobody. It answered the new machine's probes at the old machine's address, since replacements spread only on heartbeats.

**Fix.** A machine that has replaced another says so in its probes.

**Cost.** A field in the tree's probes.

**Test.** "a new machine probes a node that does not know it" in `simulate regressions`.

**Found by.** The simulator, in two of 20,000 rolls. Its ranks change nodes in an instant, and it was not seen on real agents.
