# Views, the root's table and the fixed caps

**Problem.** At 131,072 ranks on 1,024 nodes a cluster view had 7.7 MB, and each changed report cost the root 4.6 ms. A message over 16 MiB aborted its sender,
so a status in which every rank had an obstacle could end the job. An agent also scanned all ranks up to four times for each rank that it started.

## Views

| Option | |
|---|---|
| Only counts of ranks for each node | Placement, polls and `ferry move` need to know which ranks. Each would need a question of its own |
| Compress the message | The root would still go through every rank |
| **Spans of evenly spaced ranks in one state** | Kept. A node has one span, whether ranks were placed in blocks or in cycles. The root makes them when a report arrives |

Only a status has a row for each rank. A view still has a row for each rank that is moving.

## The root

The table enters anew only the ranks that a changed row names or named, from all rows that name them. So the rules for one rank are as they were.
Missing ranks are counted by node, host and time, since an orphan misses nearly all ranks and went through them at each message.

`simulate root 131072 1024`, with an obstacle for each rank, in one run on a busy machine. It includes the codec, but neither TLS nor the kernel.
The earlier figures are from a similar program, without obstacles.

| | Before | Now |
|---|---|---|
| A view | 7.7 MB | 106 KB, in 0.3 ms |
| At rest | 1.6 ms for each heartbeat, at 73ba6eef | 0.05 ms a second |
| With a node out of touch | | 0.15 ms a second |
| A changed report | 4.6 ms | 0.07 ms |
| Placing 128 ranks | | 0.2 ms |
| A status | | 15 MB, in 76 to 95 ms |

Some of the gain at rest is older: the loop over missing ranks had already learnt to skip a complete table.

Still in proportion to the job's ranks: the spec, and so each offer to an absent node; a new table when a member loses its parent; a status; a bit for each rank in a poll;
and one pass over the spec for a `ferry move`.

## The caps

Judged from the code, for 16,384 ranks on 1,000 nodes and on 128. Neither job has run.

| Cap | At that size | Done |
|---|---|---|
| 16 MiB a control message | A status has 2 MB, or more with long obstacles | Now 1 GiB, and beyond it the connection breaks. A queue's limit leaves out its longest message. A caller with only a ticket keeps 16 MiB |
| 8 KiB a packet within a node | Does not grow with the job, but a long path in an error aborted the keeper | Now an error. The keeper shortens its text |
| 2,000 events | A tenth of the nodes make 1,840 moves at once, and a third 5,500, so the launcher's log could miss some | One for each rank, up to 32,000 |
| About 4,096 pid ranges | Four ranks share one, never two that began on one node. Keepers look at their counter ten times a second, which cost about 0.06% of a core each in a job of 640 | Left. The look guards against equal pids |
| A search of 32 nodes a second | Goes round 1,000 nodes in 32 s | Left |
| 3 s of silence in the tree | Too short for starved agents | [Adapts](starved-agents.md) |
| 2.5 s and 8 s of silence in a move; 8 s for a common stall | Cost an attempt or a second stall | Left, for [real machines](cluster-runs.md) to judge |
| 128 dials, 256 parked calls, 128 callers, 4,096 held questions | Only delay | Left |
| 4,096 links a rank; 32 large rings; 256 queue pairs | A job in which every pair talks dials anew in each round | Left. It needs links between nodes |
| 4,096 replaced agents, 16 in a broadcast | Four reboots of each of 1,000 nodes | Left |

## Launches on 32 cores, at d7ff96c4

512 stand-in nodes of 4 took their first step after 11.75 s in one run, against a target of 6. `ferry status` then took 0.07 to 0.24 s. The agents used 134 CPU seconds and the ranks 174, with 68,925 connections.
1,000 nodes did not start in two tries: processes could not be made, and some aborted with an uncaught `std::system_error`. That machine's `pid_max` was 32,768, which is the likely cause.
