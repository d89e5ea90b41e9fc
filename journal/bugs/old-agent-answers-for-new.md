# A node's old agent answered for the new one that had a rank

**Symptom.** A rank moved to a node that had just got a new agent. A second later the root stopped the job, and said that the node's agent had died with the rank. All hosts lived.

**Cause.** A move goes to the node's address, so the new agent can take a rank before the root has heard of it. The source's handover named only the node. The root took the old agent, which was in touch and lacked the rank, for a successor of the one that had it. The launcher's word of the old agent's death counted in the same way.

**Fix.** The handover names the agent that has taken the rank. While the root knows only other agents of that node, and none names that one as replaced, only an answer from the node's address proves it dead.

**Cost.** A field in the tree's records. If the taker does die before the root has heard of it, and a third agent follows, the job stops only after the node timeout.

**Test.** "an old agent answers for the one that has the rank" in `simulate regressions`.

**Found by.** The simulator. It was not seen on real agents.
