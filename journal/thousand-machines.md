# 1,000 machines

[The earlier runs](cluster-runs.md) had 500 machines at most, and missed two targets. These questions were written before the next run. All need `reclaim` on 1,000 machines, of one core each.

| Question | Why one machine cannot tell |
|---|---|
| Do 16,384 ranks start in 15 s, now that the CPUs are asked for down a tree? | That step waited for first contacts between machines, which loopback does not have |
| Do 100 notices make one stall, now that the nodes wait for a straggler? How long is it, beside one node's? | Stand-in nodes are equally fast, and copy on the same cores |
| Is the digest right after a tenth of the machines, a destination and a rack are lost, with ferry's own collectives and the inboxes? | Neither has run with more than one kernel, or with thousands of ranks |

We asked for 1,000 machines, and were again offered only 500. So the run has 500 machines of two cores, with two agents on each.

One more question needs `full`, on 17 machines of 8 cores: was the launch of 103 s the work of one slow machine, and do the inboxes, relays and collectives carry an all-to-all of 16,384 ranks? Those ranks do not fit one machine.
