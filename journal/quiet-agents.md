# Quiet agents

## The problem

With 128 ranks an agent at rest took 4.6 to 9.4% of a core. Most of that was the sample of the ranks' memory: about 15 ms on the event loop, twice a second,
at another moment on each node. On a full node that time comes from a rank, and the whole job waits for it. With 100 nodes, some node was nearly always sampling.

Four things look at the ranks in rounds:

| Round | Before | Now |
|---|---|---|
| Peaks of memory | Every 0.5 s, on the loop | On a worker, in common rounds that back off |
| The estimate of a drain | A scan of its own | Uses that sample |
| Obstacles | Common rounds, with 250 times their CPU time between them | The factor is 250, plus 10 for each rank |
| A slow node's counters | Every 2 s, each node in its own time | Every 2 s, at the same moment on all nodes |

## Options

| Design for the peaks | Verdict |
|---|---|
| The worker reads, and the loop applies the reading | A rank can arrive or start a replay in between, and a note of an ended child that the worker has taken is missing from a booking meanwhile. Each needs a guard |
| **One object for each rank, with its own lock** | Built, as `RankPeak`. The loop waits for one rank's reading at most |
| Bookings use the last sample too | Rejected. The sample can be 16 s old or more, and an old growth with a new figure of free memory errs both ways |

A factor of 1,500 for all sizes would have made a node of 4 ranks take several seconds to name an obstacle, for no gain that its job could see.
An obstacle counts once two rounds have seen it, so the round after a first sighting comes at once, or a full node would need minutes.

## What it costs

A child that leaves no note of its peak (it is static, or is killed), waits often and runs for over a second was found only by a sample. On a full node it
now counts with its kernel mark less its parent's size. That is among the known issues.

## Where it stands

One agent with 128 sleeping ranks, over 256 s, on 32 cores at a load of 120 to 180: **0.95% of a core. The goal of 0.3% is missed.** The event loop took 0.15%, and three
workers 0.38, 0.37 and 0.05%. They were not told apart. By their periods, the two large ones should be the slow node's counters, which do not back off
because their windows are counted in samples, and the thorough check for obstacles. Nothing was tuned, and the load inflates all of these.

[A later entry](stall.md) has the counters in turns, and the bookings off the loop.

## Why the benchmark shows 3.8%

`bench/full-node rest` gave 3.8% of a core at 4d560b65. The first guess was the check for obstacles. The same job was then watched for 270 s at 3c1264d3, thread by thread, under a profiler and at a load of about 150.

| Thread; percent of a core | Seconds 0 to 130 | Seconds 130 to 270 |
|---|---|---|
| The relay | 4.70 | 0.10 |
| Obstacles | 0.95 | 0.69 |
| The event loop | 0.31 | 0.19 |
| A slow node's counters | 0.18 | 0.19 |
| Peaks of memory | 0.05 | 0.07 |

The agent is not at rest in the benchmark's window. On a node of 128 ranks, a rank dials its first 8 peers directly. It reaches the others through [the relay](relay.md), until a pair has had 128 exchanges.
The benchmark's job takes one step a second, so that lasts for two minutes, which is just the time that is measured. The relay is newer than the figure of 0.95% above.

Nothing was changed, and **the goal of 0.3% is missed in both spells.**

| Option | Why not |
|---|---|
| Make relayed links direct sooner | The agent's one thread makes each link, and a move flushes each. That needs a measurement of the stall and of a first all-to-all |
| Let the relay visit only the ports that have rung | It now walks all 128 several times for each wake. But over a quarter of its time is the writing to ranks, so this alone cannot reach the goal. Not built |
| Start the benchmark's window later | It would hide a cost that such a job does pay |

In the second spell, a single round of the check for obstacles took 0.97 s, where two earlier rounds had taken 0.12 s each. It was probably a thorough look, set off by the ranks' new links. Without it the sum is 0.55%.
