# The drain as a state machine

## The problem

Placement, retries, the common freeze and the handover lived in the agent, read the clock and called
the tree, the ranks and `/proc`. They had no unit test. The simulator ran an imitation of 20 lines, which
chose destinations at random, retried at once, and never surveyed, timed out or handed over an
exited rank. So the 1.7 million drains of its long campaign said nothing about the real policy.

## The design

`drain::DrainTask` and `drain::Handover` take events and the time, and return what is to be done.
Three ways to let them know the node were weighed; only the last was built.

| Way | Against it |
|---|---|
| An event for each change of a rank, a move or the tree | The task would keep a second copy of state that other orders change too, and one missed event would hang a drain |
| An interface that the task calls, as channels call their host | Its reads and effects would interleave as before, and each test would need a fake agent |
| A snapshot, `NodeState`, with each event | It is built for each event: two small maps |

A rank's memory is a function in the snapshot, since it costs a read of `/proc` and only placement
and a rank that may be exiting need it. The handover is a machine of its own because it outlives a
drain: a second drain of a drained node must not retire it again. The task asks for it with an
action, so neither knows the other. Log lines are actions too; the simulator's trace shows the
same lines that an admin reads. A wait is logged at the next tick, so one under 200 ms may not be.

The price is length: the declarations of actions and snapshots, and two drivers, add 345 lines.

## What the simulator found

No violation in the real policy, in 160,000 seeds. In each 10,000, 13,800 drains succeed, 5,200 fail,
770 handovers are undone and 1,900 exited ranks are handed over. A drain of 4 ranks out of 512 now
counts 559 control messages, not 547, as the survey and the report of the cordon are no longer left out.

Its traces show three habits of the policy. None breaks a promise, and none was changed.

- A source that hears from no node takes a dead destination for its own isolation. In a job whose other
  nodes are all down it asks the dead one five times, 2.5 s each, before it gives up.
- Orders for the same rank take turns, and each has its own limits, so those times add up.
- Given a list of destinations that includes the source, the task asks the source too, which refuses.

The second was first reported as a hang, in seed 4. That was the simulator's fault: its ranks could not
exit during a move, and now one move followed another for 25 s. A real rank exits during the
preparation, and the move is aborted. In a task's moves a simulated rank now does so, until its flush.
The nemesis still starts bare moves with random destinations and witnesses, whose ranks cannot exit.

## Planted bugs

Five in the drain are in `plant_bugs.py`: three are caught by seed 0, one by seed 14, and a node that
retires during the vote on an arriving rank by seed 7,362.

A seed is a sequence of draws, so those that `make verify` singles out no longer replay the runs that
made them known. Four more faults were planted to see what that costs, and three minutes of CPU each, some 100,000 seeds,
caught none of the first three. The last was not run.

| Fault | What guards against it now |
|---|---|
| A node retires while it witnesses a vote | `handover_test.cpp`. The simulator excuses a stop once a witness is being drained |
| A source waits long in vain more than once a minute (seeds 34964, 278660) | `source_test.cpp`. It showed only because a drain's ranks could not exit |
| A roll call's answer stands when a child joins (seed 110312) | `shape_test.cpp`, in a test written for it |
| A root retires just before its verdict (seed 3569277) | `handover_test.cpp` and `test_node_loss.py` |

`make verify` used to pin four seeds that had each found a bug. The real drain draws other random numbers, so those seeds became four
arbitrary runs, and the line was removed. Unit tests guard the four fixes, but no simulated run shows their harm any more. Scripted
scenarios for them are still to be written.
