# The first form of holds had three new faults and two gaps

**Symptom.** `ferry cancel` missed an interrupted drain of several nodes, which then began by itself. A repeated roll left a named node closed that was drained after its command had failed.
`ferry undrain` lost to an earlier drain that the agent had not heard of. A later order could still tighten the limits of a drain with a deadline. A dry run missed a one-host job.

**Cause.** Such a drain had a hold but no task yet. A roll took over no drain of a node that it held. The agent lifted only what it knew. Any order could replace a limit that was set. Only a finished drain asked for the host's duties.

**Fix.** The agent remembers the awaited drain. A roll takes a drain over if the node's command is still to come. `undrain` brings the root's entries along. Until a deadline, limits can only get looser.
A dry run and `--no-wait` of a named node ask too, and leave out the nodes that the comparison by address has judged. With `--here` those two still do not look for a launcher.

**Cost.** One roll call for each `ferry undrain`.

**Test.** The cases in `holds/`.

**Found by.** An independent tester (a model), who was given the change.
