# A trial of one pid namespace for a node's ranks

Each rank has a pid namespace of its own. So code that passes no wrapper [takes a neighbouring rank for dead](pids-of-neighbours.md), and a mutex that inherits priority hangs in a shared window, since the kernel looks for its owner in the waiter's namespace.
One namespace for the ranks of a node had twice been rejected on paper. 2a02b24e built it, and 984a3546 removed it.

## What was built

It has 143 new lines. The first keeper of an agent and a host name starts an init, which hands its user and pid namespaces to later keepers, kills what a dead keeper has left, and ends with the last.
A keeper is a subreaper with a pid from its rank's seat. A rank is known by its UTS namespace. A namespace counts in the range of its first rank, and one that a move founds takes that rank's next range.

## What worked

We had expected moves to break at once, since 44 files name the keeper's pid. That was wrong: nearly all of them only list its descendants.

Both `process/pid-lock-of-static-pie` and the test of the mutex passed. So did 46 of the 49 system tests of pids, process trees and node leaders, and 13 of 16 cases about pids and daemons. A rank moved alone, both halves started children, and the second half followed the first.

## What broke

| Found | Cause | Can it be mended? |
|---|---|---|
| **A rank could not return to its neighbour.** Two ranks moved to one node, and one went on alone by 1, 2, 63 or 64 moves. Each started three children. In 4 of 4 runs the return failed with "cannot start a process with pid" | A namespace has one counter, so a rank's children have pids from another's range. Both halves counted in one range | Yes, but not by a keeper alone. See below |
| A rank could not join the namespace, so it started without any and could not move (`process/daemon-of-moved-rank`) | `setns` gave `EINVAL`. Probably the first rank lay under root's watch of changes, which is a pid namespace too | Probably. Ranks that share pids must share that watch |
| A node whose ranks map one file was refused its drain (`test_a_node_that_maps_its_leaders_memory_is_drained`) | Not traced. The search for sharers tells ranks apart by a namespace | Probably |
| A moved rank's counter did not go on where it had been, and one test waited in vain for a pid to come again | The counter is no longer the rank's | No, but no promise needs it |
| Two cases about overrun ranges failed, and a test that expects a neighbour's `environ` to be forbidden | They assert what separate namespaces do | The tests would change |

## Why it was not finished

**It is large, and not impossible.** Today a rank's pids are its own wherever it goes, so no move can fail for a pid. With one counter, each part of a parted group needs a range in which no other part has a live pid, now or before they meet again.
A rank keeps old pids from each range in which it has counted, and a range of 32,512 wraps. The trial's rule, "the next range", was too simple. A right one must book ranges for the whole job, across nodes and through cuts, and free them when their last process ends.
With a `pid_max` of 32,768 there is no spare range at all. The other way out is a second namespace on a collision, which brings the wrong answer back by chance.

These parts were not built:

- A neighbour's signal would reach a copy that is not committed, or a twin, directly. The owner service now sends it to exactly one copy.
- The gate before a fork asks `kill(-1, 0)` whether the rank has a child, and would count its neighbours.
- The kernel ends a rank's processes with its keeper. An init that kills orphans does that later, and its own death ends all ranks of the node.
- [The privileged keeper](privileged-keeper.md) would have to enter a namespace that an ordinary user's process hands to it.
- The keepers' pids fit only for the first 297 ranks.

It would also have retired nothing. The wrappers and the filter serve the job's script and other jobs too, and those stay outside the namespace.

So [the filter was widened](call-filter.md#more-programs). The rest of the pid lock is a limit, and the mutex stays a known issue. Whoever needs either should start from 2a02b24e and the booking of ranges.
