# The only copy of the output went to a node that was about to be reclaimed

**Symptom.** A job ended within a reclaim's notice, with 0. Its output went to that node, the store was removed, and the node went.

**Cause.** Every receipt counted as lasting.

**Fix.** A first node that is still closed for its health or a deadline says so in its receipt. The holder keeps the store, and the launcher says where it is and how to drop it. A first node whose agent has left meanwhile cannot say so.

**Cost.** That copy's disk, until `ferry recover --drop-copies`.

**Test.** `operator/files-go-home-to-doomed-node`; `test_a_copy_stays_for_a_first_node_with_a_deadline`.

**Found by.** An independent tester (a model).
