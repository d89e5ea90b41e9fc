# 1,000 machines

[The earlier runs](cluster-runs.md) had 500 machines at most, and missed two targets. These questions were written before the next run. All need `reclaim` on 1,000 machines, of one core each.

| Question | Why one machine cannot tell |
|---|---|
| Do 16,384 ranks start in 15 s, now that the CPUs are asked for down a tree? | That step waited for first contacts between machines, which loopback does not have |
| Do 100 notices make one stall, now that the nodes wait for a straggler? How long is it, beside one node's? | Stand-in nodes are equally fast, and copy on the same cores |
| Is the digest right after a tenth of the machines, a destination and a rack are lost, with ferry's own collectives and the inboxes? | Neither has run with more than one kernel, or with thousands of ranks |

We asked for 1,000 machines, and were again offered only 500. So the run has 500 machines of two cores, with two agents on each.

One more question needs `full`, on 17 machines of 8 cores: was the launch of 103 s the work of one slow machine, and do the inboxes, relays and collectives carry an all-to-all of 16,384 ranks? Those ranks do not fit one machine.

## What the earlier logs showed

| Symptom | Cause | Change |
|---|---|---|
| 1,000 nodes launched in 19.2 s | For 7.4 s no agent had the job, while the launcher asked each for its CPU | The question goes down the tree of offers |
| 100 drains stalled the job twice | One machine had no idle time. It was ready after 19 s, and the others after 2. They waited in proportion to their own work | In a storm a node waits 30 s or more, within half of its time to spare |
| That storm logged 13,651 closed connections | A destination called three holders for each rank | The ranks of one first node have the same holders |
| 128 nodes of 128 launched in 103 s, and before in 37 | One machine needed 769 CPU seconds and was idle for 19. The median one needed 507, and all others were idle for over 210 | None |
| 1,000 stand-in nodes did not start | Each had 30 threads, seven of them idle workers, under a `pid_max` of 32,768 | Four workers start their thread with their first work |
| No launch over a path that loses large packets | The handshake passes, and the offer does not | An offer that TCP gives up is repeated in small packets. `test_a_job_is_launched_over_a_path_that_loses_large_packets` failed before |

The CPU's features could have ridden on the offer and its Start. But another node's call also counts as the Start, so a rank could have begun without them.
We first let every worker start late. At a low limit on processes a launch then left a process behind, probably because the launcher had no thread to print with.

## The answers

The commit was ecc14239, and all three digests were right. [The manual](../docs/reference/scale.md) has the tables. The machines were others than before, with 18 ranks a core in place of 21 to 24, so not all of a gain is the code's.

| | Before | Now | Target |
|---|---|---|---|
| Machines | 500 | 500 | 1,000 |
| Every one of 1,000 agents has the job, s | 7.5 | 0.8; 0.5 in a second launch | |
| Their first step, s | 19.2 | 5.6; 4.4 | 15 |
| Stalls of 100 drains, s | 6.8 and 8.3, with 42 ranks each | 5.8, with 18 or 19 each | One |
| That, in stalls of one node | 6.0 | 4.9, or 2.8 of one machine's two nodes | 1.5 |
| Closed connections logged in that storm | 13,651, for 4,200 ranks | 4,036, for 1,824 | |
| `ferry status` at 1,000 nodes, s | 0.6 to 2.8 | 1.2 to 1.4 | 1 |
| 128 nodes of 128, with an all-to-all, s | 37; 103 | 67 | |

Only the gain in the second row belongs to one change. We do not know what else shortened the launch.
The full nodes were short of CPU: the median machine computed for 419 of its 536 seconds, and the host took 137 from the busiest.

**Why the stall is still long.** Most nodes froze 5.3 s after the notice, and the last rank ran again at 8.8 s. But 14 gave up waiting, the first at 3.0 s. They had not heard of the storm when they chose their wait,
since a node gives the root half a second to answer. 74ed3f8a lengthens the wait when that answer comes late. No cluster has run that. Even 3.5 s would miss the target.

## Stand-in nodes

`bench/scale/launch.py NODES 4` at 74ed3f8a, on 32 idle cores. No older commit ran beside it.

| Nodes | First step, s | Target | CPU for each rank, ms |
|---|---|---|---|
| 512 | 6.35, 8.22, 7.84 | 6 | 85 to 109 |
| 1,000 | 23.0, 20.7, 20.2 | 12 | 148 to 180 |

Two of the launches of 1,000 printed a notice about ranks, of which we kept only the end. We take it for the one that says that a rank cannot move.
`bench/storms` ran for five minutes too, but a wrong filter dropped its samples. So [its six samples](storms.md) are still all.

## The simulator

At 5ab50ea4, 765 of the seeds 234 to 999 of `simulate storms` passed on 1,000 nodes. No drain failed. In seed 569, whose destinations are reclaimed one after another, a node ended with two nodes' ranks.
The root placed them beyond its slots while a spare was empty. Probably the spares were out of touch, as the tree formed anew. That is not mended, and only six seeds have run since.
