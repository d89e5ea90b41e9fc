# Parted ranks were not brought together for a window that lacked their lowest rank

**Symptom.** Ranks 1 and 2 asked for a window on two nodes, and the node of rank 0 was closed. The job stopped with 125.

**Cause.** Ranks moved only to the node of the lowest rank, or from it, and no rank there had asked.

**Fix.** Two more turns move the members to each other, by the order of their nodes.

**Cost.** A job whose ranks cannot move at all stops 6 s later.

**Test.** `test_a_window_without_the_lowest_rank_needs_no_room_on_its_node`.

**Found by.** An independent tester (a model).
