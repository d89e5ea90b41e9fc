# A node that was handed back became its own successor

A whole run of the tests found this: `test_steps_reach_a_borrowed_node_or_fail_at_once` failed in about half of its runs. After a node had been handed back and another borrowed, the script's next step was started on the node that had gone, and Slurm refused it.

The record of roles showed the cause: `left n1 n1`, and then `next n1 1 n1`. Since joins are [confirmed in rounds](hundred-notices-borrow-too-late.md), the drain and the hand-back can finish before the watch hears that the new machine has joined. It then named the role's longest-serving machine as the successor, and a node that has been handed back keeps its place for a while.

The watch now leaves out the script's own nodes that the record shows as having left.

| Option | Why not |
|---|---|
| Name the machine that has just joined | An earlier borrowed machine of the role may still be there, and the run delivers the files to that one |
| Leave out all nodes of the first allocation | A spare's role has no holder at first, so this would change what its departure records |

My first guesses were a stale answer of Slurm, and the routing of small steps. Both were wrong, and printing the record showed it at once. The test meets the race only by chance; no case holds the watch at that point.
