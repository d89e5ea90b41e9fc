# The tree of agents

**Problem.** Someone must know that all ranks have exited, or that one has no host. But any node may be
drained and switched off, node 0 first of all, and the launcher may die. No process may talk to every
node.

## Who is the root

Only reasoned about, and rejected:

| Option | Why not |
|---|---|
| The launcher | Its loss must not matter |
| An elected leader with a replicated log | Needs a majority, and a job may drain 9 of its 10 nodes |
| Gossip | Every node learns of every move, and no moment comes at which a status is fresh |

So all state is soft: each node repeats its own report, and the root only adds up. A node without a
parent is a root at once. Two roots do no harm as long as neither acts rashly, so all the care went
into when a root may stop the job.

The first plan let a node attach only to lower numbers. Thinking through a cut between nodes 0 and 1
alone showed that node 1 would then stop a job whose nodes are all connected. Now a parent is any node
whose path leads to a lower root and does not contain the child.

Incarnations are random, so two lives of a node have no order. Ordering them by the wall clock would
fail on a replaced machine. Each life has its own row instead, and is dead once another is in touch.

## When a root may stop the job

The rule was "a rank has been missing for the timeout, and this tree hosts ranks itself". It passed the
first real runs. Storms of faults on a made-up network (tests/unit/protocol/tree), in which only nodes
without ranks fail for good, showed it wrong:

1. Two spares are cut off for long, and one is their root. The first host to come back makes that root
   a judge whose clocks have already run out. Now only time with ranks in sight counts.
2. The short cut on certain death excused nodes that had been silent for long. For a root that is
   itself cut off, that is everyone, the rank's new host included (1 in 3,900 seeds). Now a node is
   excused only if it was long gone while the rank was still in sight.
3. A launcher that reaches both sides attached to the lone spare, and was told at once that all was
   lost. Now it leaves such a root for one that accounts for more ranks.

After these fixes and the three smaller ones in early-bugs.md, 20,000 seeds passed both storm tests.

Reading the code that calls the tree turned up one more: a destination that dies before its first
report made the root name the healthy source. A source now says for a while where each rank went.

A source in doubt about its vote used to stop the job itself, unless it seemed to be alone. With a spare
for a parent and every rank in the vote it did not seem so, and it brought that verdict home to a
healthy job. One more condition would have mended that case, but not the source that meets the first
returning host before it meets its destination. So the source only reports its doubt now, and the rules
above apply. The doubt has a clock of its own, or a host that is back just in time would be condemned
in the second that it takes to learn the result.

## A cut that the tree goes round

Two nodes that cannot reach each other may both stay in the tree, and their ranks then dial for ever. A
false stop is worse than that hang, so the question was what proves a cut.

| Sign | Verdict |
|---|---|
| A rank's frames go unacknowledged | A frozen, stopped or starved peer looks the same |
| A call gets no answer | The same, and calls are parked on purpose |
| No TCP connection can be made, and the root vouches for the peer at that very node | Chosen. A kernel connects whatever its processes do |

Time counts only from one answer of the root to the next, 3 s at most each. It stands still while any
rank moves, since a copy may choke a link and a drain is the remedy. It starts anew with any connection
or call between the two nodes, or when the agent's own timers run a second late. A dial that the peer's
own call has overtaken stays with the agent, and does not count.

Not noticed: a path that lets connections be made and drops large packets, as with a wrong MTU.

## Cost

Measured on one machine with 32 cores and a load of 50 to 75, with 4 idle ranks a node:

| | 20 nodes | 512 nodes |
|---|---|---|
| Root, share of a core, 2 heartbeats a second | 0.64% | 0.72% |
| Root, 1 heartbeat a second (chosen) | 0.29% | 0.44% |
| Leaf, 1 heartbeat a second | 0.09% | 0.11% |
| Root's resident memory, and descriptors | 12 MB, 47 | 13 MB, 47 |
| `ferry status` | 0.02 s | 0.08 to 0.22 s |
| The same with the root paused | 0.62 s | 0.64 to 0.71 s |
| From killing a host's agent to exit status 125 | 1.1 s | 1.8 s |

The guess had been that 32 small messages a second cost nothing. They missed the 0.5% bound. The price
of the slower beat is that a silent relay holds up output for 3 s and not 2.

Free memory would change every report at every beat, so it is passed on only when it has moved by an
eighth. Draining the root first took 2.0 s longer than any other node, waiting for goodbyes that were
never sent; a whole drain of it now takes 0.07 s with small ranks.

A new path was at first pushed to every descendant. In the simulator, draining node 1 of 513 then took
575 of the tree's messages against 54 for a leaf. Now only a lower root or a launcher's coming is
pushed, and the rest waits for the heartbeats: 143. A drained root also swept the whole job for a
parent, since the first paths that it was offered still named itself.

`ferry status` calls the roll down the whole tree. Reading the root's table would be cheaper, but could
show a rank at its old node just after `ferry move` has returned.

## An answer that outlived its subtree

Seed 110312, in which four nodes restart and are handed old heartbeats, stopped a healthy job. The first guess was that
the root took the ranks' host for dead. Its table showed the opposite: that node was in touch and empty, by an old row
from a child that had joined after its parent had answered the roll call. The answer is now worked out for each
heartbeat, so it covers the rows that go with it. The simulator's drain at 512 ranks still takes 587 control messages.
