# After a storm, crowded nodes spread out one at a time

**Symptom.** Twelve crowded nodes beside twelve empty machines needed 150 s.

**Cause.** Ties went to the next node after a group's first, which was the same spare for all. The losers counted their 10 s anew for the next.

**Fix.** Every crowded node shares the empty ones out by the same rule, and the 10 s count for each empty node. A group gets the machine of its role if there is one. We did not let the root place these moves, since a node must have had room for 10 s, which the root does not track.

**Cost.** The moves begin within a second or so of each other, but do not wait for one common freeze as drains do.

**Test.** `AfterAStorm` and `scale/crowded-nodes-choose-one-spare`.

**Found by.** An independent tester (a model).
