# Questions for real machines

The questions were written before the runs. [The answers](#the-answers) are below, and [later runs](thousand-machines.md) have a file of their own.

| Question | Why one machine cannot tell | Smallest run that can |
|---|---|---|
| Does a launch storm when each agent has its own core? Do 16,384 ranks start in 15 s? | Here [the storm](starved-agents.md) came from shared cores. There it would come from slow first connects, which loopback never has | `reclaim`, on 1,000 machines |
| Do 100 or 300 drains at once make one stall, at most 1.5 times that of one? | Stand-in nodes copy on the same cores, so their stall grows with their number | `reclaim` |
| Does the job outlast a tenth of its machines going silent, the root among them, a lost destination, and a rack that is cut off for two minutes? | Namespaces show it only for a few dozen nodes | `reclaim` |
| Do separate kernels, disks and CPUs refuse moves that stand-in nodes allow? | There is one of each | Any run. Each lists its kernels, CPUs and failed moves |
| What does a drain of 4 x 1.5 GB cost a job of 2,048 ranks at full rate, in raw copies? | [The last such run](large-jobs.md) capped the rate and timed no raw copy | `heavy`, on 512 machines and 20 spares |
| Do 128 nodes of 128 ranks start, get through an all-to-all and drain? | They need about four times this machine's cores to stay at 128 ranks a core | `full`, on 16 machines of 8 cores and a spare |

## The scripts

`bench/scale/run` drives a cluster from one host, with commands that switch machines off. That does not suit a site where one can only run a command on some
machines, and destroy them by hand. `bench/scale/cluster/node.py` has a verb for each step, and leaves the order to the operator.

An undisturbed twin took a quarter of the last large run. `traffic-digest` computes the digest by one loop instead, after the machines are given back.
It is written apart from the generator, so it also checks that. 500 steps of 16,384 ranks take it 10 s.

## Rehearsals

In network namespaces on six busy cores, with no Open MPI but the archive's. A machine's cable is pulled before it is killed. The times say nothing.

| Run | Size | Outcome |
|---|---|---|
| `heavy` | 32 ranks on 8 machines and 3 spares | Three drains beside raw copies; right digest |
| `reclaim` | 50 ranks on 15 machines and 5 spares | One notice, then three at once; a lost destination; three machines cut off for 20 s; right digest |
| `full` | 128 ranks as 4 nodes on 2 machines, and a spare | An all-to-all and two drains; right digest |

## The answers

Only 500 machines were to be had at once. So `reclaim` had 500 of two cores, a fifth of which were reclaimed, and `heavy` had 480 and 20 spares. The job on 1,000 nodes had two agents on each machine.
Traffic went through tunnels on the machines' own cores. With over 256 machines, those delay the first packet to a new peer, at times by seconds.

| Question | Answer | Target |
|---|---|---|
| A storm at the launch? | No. No agent lost its parent. 16,384 ranks took 14.0 s on 500 nodes, and 19.2 s on 1,000. The job on 1,000 nodes ran first, on fresh machines | 15 s |
| One stall for many drains? | No. 100 made two, of 15.1 s together, where one node's median is 2.5 s. 300 made one of 16.1 s, against 1.2 s | One, 1.5 times as long |
| Does the job outlast the faults? | Yes, with the right digest. All 100 were drained 32 s before their deadline | |
| Do separate machines refuse moves? | None for their CPUs or disks, with `--common-cpu`. Ranks moved between Linux 6.18 and 7.3. But two bugs aborted moves: see below | |
| What does a heavy drain cost? | 0.15 raw copies in the median of 20, and 3.5 at worst. Nine froze the ranks for under 1 s. A drain took 446 to 649 control messages | 0.25; under 400 messages |
| Do full nodes work? | Yes, at the second try. With 128 ranks a core, the times say little | |

| Run | Commit | Machines | Outcome |
|---|---|---|---|
| 32 ranks, as a first try | 87a4826a | 6 | Two drains; right digest |
| `full` | 87a4826a | 17 | First step after 37 s; right digest. **Three of eight drains failed** at `fs.pipe-user-pages-soft`, which eight nodes of 128 ranks shared |
| Ten notices at once | 83d3368b | 40 | A stall of 5.3 s, against 2.4 s for one; right digest |
| `reclaim` | 83d3368b | 40 | **The job was lost by our mistake.** The busiest machine took over 9 s to start the script, which then gave no notice. We destroyed it with its ranks. A late notice is now given |
| 1,000 nodes; `reclaim` | 83d3368b | 500 | As in the manual |
| `full` | 83d3368b | 17 | All eight drains. MPI's pipes had become smaller, and we had also raised that limit eightfold. First step after 103 s; we did not find out why |
| `heavy` | fcbe2006 | 500 | As in the manual |

The rehearsals had hidden that each archive held a copy of ferry, 6 MB, which was far too much to fetch from 500 machines.

### Bugs that one machine had not shown

- [A rank on another kernel waited for its clocks](bugs/clocks-lag-by-preparation.md).
- [A starved stream was taken for a wrong MTU](bugs/starved-stream-blames-mtu.md).

In the worst heavy drain, one twin was 31 s behind. The ranks were frozen anyway, and none of the four twins matched, although three had caught up 18 s earlier. We have not found out why.

### Why many drains stall for so long

A node waited for the others only as long as it had worked, since we took all nodes to be equally fast. Of ten machines, the fastest prepared in 2.4 s and the slowest in 7.0. Of the 100, 99 were ready within 5 s of the notice, and
one after 19 s; 96 gave up waiting. Of the 300, 189 gave up, and the root needed 7 s for its last placement.

In a storm, a node now waits four times as long as it has worked, within half of its time to spare. **Only a unit test and the simulator have run that.** It would not have reached the straggler of the 100, and that machine's
own freeze was 3.3 times the median. So no rule for waiting meets the target on such machines.

Afterwards the tree fell apart. A node that leaves hands its children to its parent, which was leaving too. Of 1,000 nodes, 463 were without a parent for a while, 35,000 connections were closed, and the root had all
nodes again after 17 s. The ranks ran on. This is not mended.

| Option | |
|---|---|
| Name nodes that are not being drained among the root's candidates (0b0ff958) | Removed in 4d6b7a29. In the tree's test world, with 100 of 500 leaving and delays of up to 0.2 s, the others called 6,400 to 8,800 nodes in all, and 4,900 to 7,600 without it. The last one left after 4.5 to 4.9 s, and 4.4 to 7.8 s without |
| Hand children straight to a node that stays | Not tried. The root must be the lowest node in service, so this changes the tree's one rule |

### The launch

| Seconds after the command | 500 nodes | 1,000 nodes |
|---|---|---|
| Every agent has the job | 3.1 | 7.5 |
| The last rank is started | 6.0 | 10.9 |
| The first barrier is over | 9.5 | 17.2 |
| The first step is over, with a reduction | 14.0 | 19.2 |

With `--common-cpu`, the launcher asked only 32 nodes at once for their CPUs. It now asks 128. That showed no clear gain: 500 machines had the job after 2.9 s, of which that step took 2.5. Asking down the tree of offers, which took 0.2 s, is still to do.

Agents also closed about ten connections each to other agents, which we take for lookups with holders: a connect that took 10 ms started one. Before a job's first event, a slow connect now asks only the root for 1.7 s.
`bench/scale/launch.py 320 4`, on ten cores that builds also used, without and with that in turn:

| | First step, s | Connections | Agents' CPU, s |
|---|---|---|---|
| Without | 13.1, 14.4, 14.1 | 41,537, 42,521, 42,083 | 51, 62, 59 |
| With | 13.5, 11.8, 11.1 | 41,850, 40,442, 39,825 | 56, 47, 39 |

A profile of 200 stand-in nodes before that change had 82 ms of CPU for each rank. The ranks' main threads took 44% of it, the keepers 7%, the agents' cryptography 9%, and the first look for obstacles 12%.
At that cost, 512 nodes need 5.3 s on 32 cores, and 1,000 need 10.3 s. The targets are 6 and 12 s; 512 last took 11.75 s, and neither size was run again.
Looking for obstacles later would improve the figure, but would only move that work behind the first step, so we left it.

### Heavy ranks

Four machines of four cores each had four ranks of 1.5 GB, which rewrite all their state in each step. Such a machine was drained 20 times, by [replay](../docs/internals/replay.md), and then destroyed.
Shortly before, 6 GB were copied raw between the same two machines, beside the running job.

| | Median | Least | Most |
|---|---|---|---|
| Raw copy, s | 36 | 22 | 55 |
| The command, s | 53 | 39 | 254 |
| Frozen, s | 3.7 | 0.25 | 167 |
| Progress lost, s | 5.2 | -23 | 169 |
| Progress lost, in raw copies | 0.15 | | 3.5 |
| Control messages | 472 | 446 | 649 |

Lost progress is measured against the steps of the 8 s before the drain. Those vary so much that four drains seem to gain time.
In the worst drain no twin matched, and [the copy that followed was aborted](bugs/starved-stream-blames-mtu.md) and repeated. The next worst lost 18 s.

![Steps of the job with heavy ranks](../docs/plots/heavy.svg)
