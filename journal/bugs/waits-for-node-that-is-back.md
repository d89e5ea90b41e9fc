# A job that had lost ranks waited for a node that was back

**Symptom.** After a reboot of the root, of the three first nodes, or of a destination just after its commit, the job waited the whole node timeout.

**Cause.** A root without a report of the old agent asked only whether the node's latest agent was dead. A new agent of the lowest node became such a root itself. And a rank in doubt had no rule for a dead destination.

**Fix.** A rank is lost if its node answers a roll call without it and no silent node can have it. A node that would become the root is not invited while its ranks are missing.
Those two left the third case failing, since its source was in doubt. A doubt about a dead destination now ends once all possible witnesses have been in touch for 30 s.

**Cost.** A source that cannot reach its witness, while both stay in the tree and the destination is dead, gets 30 s and not the node timeout.

**Test.** `control/root-reboots-beside-drained-node`, `control/three-first-nodes-reboot`, `records/destination-reboots-after-commit`, `TreeJobExit.ADoubtAboutADeadDestinationEndsSoonAfterTheWitnessIsBack`.

**Found by.** An independent tester (a model).

**Since.** A drained node that is silent [counts as a possible host](../proof-not-signs.md) again, so the first case now boots that node before it expects the stop.
