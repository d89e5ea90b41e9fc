# Where the time of a drain goes, at full size

The question was written before the run.

**In the brief's job of 2,048 ranks on 512 nodes, where does the time go when one node with 4 x 1.5 GB is drained, and when a tenth of the nodes are? Is the limit the link, the CPUs, the tail or waiting?**

One machine cannot tell. Its stand-in nodes share one memory bus and are all equally fast, so they have no tail, and 50 such nodes with their spares need 600 GB.
The smallest cluster that answers it gives four cores only to the nodes that are drained and to their spares, and two to each other node, whose ranks have 1 MB of state.

## The run

Only 500 machines were to be had. So the 2,048 ranks ran on 450 nodes beside 50 spares, as an ordinary user, at c639e860, which is before [waves](waves.md). It is one run, and its digest was right.
The first 50 nodes had four cores and four ranks of 1.5 GB, which rewrite all their state in each step of 0.35 s. Traffic went through tunnels on the machines' own cores, and the host took up to half of a machine's time.
`bench/scale/cluster/phases.py` made the tables.

**The limit** is the time for which the link must carry the state: a raw copy of 6 GB to a spare, beside the running job. All 50 nodes made theirs at once. No node can be empty sooner, and a drain that stops the job for it loses that much.

| | Until empty, s | The limit, s | Ratio | Progress lost, s | Stalls |
|---|---|---|---|---|---|
| One node | 60.0 | 24.6 | 2.4 | 0.3 | One, of 0.4 s |
| 49 nodes | 122.7 | 123.1 for the slowest link; 34.6 for the median | 1.0; 3.5 | 68.7 | 17, of 57.6 s in all |

| Seconds after the command | One node | Half of 49 | 90% | The last |
|---|---|---|---|---|
| A raw copy, earlier | 24.6 | 34.6 | 58.1 | 123.1 |
| Placed | 0.1 | 0.9 | 2.2 | 2.8 |
| Prepared | 2.1 | 2.8 | 4.5 | 4.7 |
| Pre-copied | 7.4 | 12.8 | 12.8 | 17.0 |
| Twins caught up | 59.2 | 60.7 | 98.7 | 121.5 |
| Flushed | 59.2 | 60.8 | 98.7 | 121.6 |
| Copied, and running again | 59.6 | 61.1 | 107.0 | 122.1 |
| Drained | 60.0 | 61.4 | 107.5 | 122.7 |

The long tail is 15 s. These are the shares of the CPUs until 90% of the 49 were drained, from `/proc/stat`. A rank that waits for a message first spins, so the ranks' share is more than their computing.

| Percent | Ranks and tunnels | ferry's agent, which sends or receives | Waiting for a disk | Idle | Taken by the host |
|---|---|---|---|---|---|
| Sources, before the drain | 91 | 1 | 0 | 3 | 4 |
| Sources | 46 | 4 | 0 | 43 | 7 |
| Destinations | 38 | 7 | 0.5 | 42 | 12 |
| The other nodes | 49 | 2 | 0.1 | 45 | 3 |

| The last nodes | Drained, s | Raw copy, s | Frozen, s | Taken by the host, % | Why it was last |
|---|---|---|---|---|---|
| node36 | 122.7 | 27.3 | 14.1 | 49 | A slower machine, and one rank without a twin |
| node0 | 122.5 | 70.5 | 0.5 | 19 | A slow link |
| node5 | 114.0 | 30.1 | 14.9 | 25 | A slower machine, and one rank without a twin |
| node41 | 109.7 | 34.6 | 0.8 | 14 | Not traced |
| node30 | 107.5 | 123.1 | 12.7 | 18 | A slow link, and one rank without a twin |

## The answer

- **One drain is bound by the link, and costs the job nearly nothing.** On so slow a link, 150 MB/s, replay hides the copy. The node is empty after 2.4 times the limit, since the four snapshots take 40 s in turn, the last twin needs 10 s to catch up, and 7 s go to the preparation and a pre-copy that sends almost nothing.
- **Many drains mostly wait for each other.** The sources were idle for 43% of the time, where they are 3% idle at rest. The median rank was frozen for only 0.4 s, but a few nodes chose to send one rank in the freeze, for 13 to 15 s each, and each such freeze stops the whole job.
  40 of the 49 nodes gave up waiting for the common stall, so those freezes came one after another. One common stall would have cost 15 s, and not 58.
- A node plans as if it were the only one. It weighs a twin against a plain copy by the stall that it causes alone, and counts the others' stalls as the cost of its own snapshots.

So what stands in the way of many drains is how they coordinate, and not the CPUs or the disks. What stands in the way of one drain on a fast link is [measured on one machine](where-a-drain-goes.md).
We had guessed that the slowest link would be the tail. The node with the slowest raw copy was only fifth from last, since the links' speeds changed between the two copies.

## Since then

Drains by command now [wait for each other](many-at-once.md). The run above has not been repeated. This is where the time went when one command drained 100 machines of one core, with 18 ranks of 1 MB each, in two jobs.

| Seconds after the command | One node, in the median of eight | Half of 100 | 90% | The last |
|---|---|---|---|---|
| Placed | 0.2 | | | 5.9; 6.8 |
| Ready to freeze | 2.4 | 7.7; 8.8 | 9.6; 10.6 | 14.6; 13.7 |
| Frozen | 2.4 | 14.6; 13.7 | 14.7; 13.8 | 14.9; 13.9 |
| The freeze's own length | 1.4 | 2.0; 1.5 | 2.5; 2.1 | 3.8; 3.2 |
| Drained | 4.2 | | | 18.5; 17.0 |
| The command returns | 4.3 | | | 26.9; 25.1 |

The ranks run until they are frozen, and all freeze within 0.4 s. So the stall is now the tail: the freeze of the slowest machines. Each node still plans its twins as if it were the only one.
