# 30,000 drains

## The problem

The target is 30,000 drains of ordinary users' jobs, under random faults and by every method, with no wrong result and no leak.
`make soak` makes 2,000, takes no waves, looks for no leak, and needs 70 GB. So `make many-drains` reuses its faults and hold points on much cheaper jobs.

A job has two to four ranks of the traffic generator, runs as the user nobody on hosts in network namespaces, and is drained 100 times, which takes a few minutes.
Each rank appends to a log 50 times a second. Half of the drains get one or two faults at a random moment of the move, and an outage lasts up to 3 s.
A job's drains count only if its output equals that of `mpirun`, its record of messages is sound, its logs are whole, and nothing has leaked.

## The result

**33,400 drains in 328 jobs committed and passed those checks.** They made 38,537 moves, and the jobs sent 55 million messages. No job gave a wrong result.
Another 29 jobs failed for [two causes outside ferry](#the-failures), and none of their drains is counted.

| Commit | What it has | Drains | Faults | Jobs that failed |
|---|---|---|---|---|
| 2f6a4851 | The gate before c1d5a7d1 | 4,200 | 3,256 | 20 |
| ff47125e | The service thread outside the gate, and gated waves by default | 24,300 | 19,606 | 9 |
| 4897a921 | One stall for many drains | 2,600 | 2,049 | 0 |
| cee3621b | The source of 4273615b, run through the make target | 2,300 | 1,877 | 0 |

The next table goes by the method that the committed moves report. `auto` was asked for in 17,144 drains. These ranks are too small for it to choose waves, so the default's choice of waves was not tried.

| Method | Logs on a shared disk | Logs on the nodes' own disks | The same, with `--independent-ranks` | All |
|---|---|---|---|---|
| Stop-and-copy | 18,708 | 7,117 | 246 | 26,071 |
| Pre-copy | 898 | 991 | | 1,889 |
| Replay | 1,382 | 584 | 19 | 1,985 |
| Waves | 806 | 1,993, behind the gate | 630 | 3,429 |
| Waves, and the rest in a plain copy | 6 | 15 | 5 | 26 |

Faults struck 15,718 drains while their command ran, and 869 of them between two waves, with ranks on both nodes.

| Fault | Count | Fault | Count |
|---|---|---|---|
| A node is paused | 2,345 | Packets are lost | 2,256 |
| An agent is paused | 2,342 | Connections are reset | 2,257 |
| A node is cut off | 2,319 | The launcher is paused | 2,293 |
| A node cannot send | 2,283 | The launcher is killed and replaced | 2,306 |
| A node cannot receive | 2,211 | A spare, or a destination before its consent, is killed | 770 |
| One link is cut | 2,315 | Such a node loses power | 776 |
| The network is split | 2,315 | All | 26,788 |

Besides, 704 drained nodes were switched off. Each drain names one destination, and 1,308 gave up under their faults. Each of those succeeded when it was given again, and counts once.

## Leaks

After every tenth drain the test measures the agents, the ranks and the launcher. In every other job no agent dies, so that a leak would add up. It compares the least level of the last third with the greatest of the first.
The worst rises in any job were 1.4 MiB, two descriptors and five mappings. No thread, process or temporary file was gained, and no store was left.

One job made 700 drains with the same agents. Its descriptors stayed within two of their first level, and its threads did not change. Its memory, in KiB, rose ever more slowly:

| After drain | 10 | 80 | 220 | 360 | 500 | 640 |
|---|---|---|---|---|---|---|
| The largest agent | 4,128 | 5,036 | 5,392 | 5,784 | 5,856 | 5,720 |
| The largest rank | 8,012 | 8,336 | 8,824 | 9,020 | 9,120 | 9,164 |
| The launcher | 1,652 | 1,912 | 2,464 | 2,932 | 3,484 | 3,504 |

The launcher's rise fits the history of 2,000 events, but that was not proved. A leak of about 1 KiB a drain would not show here. A second long job, with waves, was among those that were killed.

## The failures

**A bug: agents that spin.** In a rough profile of 26 jobs, 13% of all CPU time was in `CpuShare::apply`. The kernel takes ten writes to `/proc/self/autogroup` a second from all ordinary users together, and answers the others with `EAGAIN`.
`write_all` then polls, but that file is always ready. So the agent's loop stood still after a freeze until it won a turn. 2f6a4851 makes one write, and leaves the retry to the timer that was meant for it.
The new test in `test_slow_sources.py` refuses every such write, and the old agent hangs in it. This may explain a drain that did not return among 300 starved agents, but that run was not repeated.

**20 jobs: a swamped disk.** Other work on the machine filled the queue of its one disk, and the load passed 700. Within four seconds, 20 drains ran into the test's limit of 180 s.
Each had committed, and its source's log ended with "waiting for its file systems to be written out". That wait is right, since a drained node may lose power.
All hosts share that disk, so each drain also wrote out everybody else's files. The test's hosts now have the disk read-only, and their files in memory. The limit is as it was, but later batches say nothing about real disks.

**9 jobs: killed from outside.** Another run's clean-up sent `SIGKILL` to a stale list of pids for 20 s. All nine were struck within those seconds. Four ended with 137 and the killed rank's name, in two the drain's command died without output, and in two an agent was gone.
In the last a rank of the reference run was killed, and `mpirun` hung. That run kept no list of its victims, so the evidence is the time and the signal.

**A false alarm in the first trials.** The launcher's descriptors rose from 24 to 80. They were the UDP sockets of its signs of life, of which it keeps at most 64. The test now counts those apart.

**A needless warning, which remains.** The destination's log often warns that the last rank of a drain in waves was "not taken". When that rank gets its wave, the source drops the transfer that it had prepared for all ranks. The end of that transfer's streams then overtakes the message with the reason, which goes by another connection. Nothing has failed.

## A group that can move neither on nor back

[Such a group](the-gate.md#ranks-that-are-held-on-both-nodes) stops the job with 125, and that had no test. In `test_stuck_group.py` all ranks make a pipe in packet mode between two waves, which passes the gate and refuses every move. Then they open a local file.
The job ends with 125 and the reason, the held call is never made, and all logs are whole on the first node. That takes 12 minutes, so only `make many-drains` runs it.

Ordinary faults never got there. The logs of the last 30,800 drains show 149 held calls and 236 groups that came back, and **no way back failed even once**. The end needs 300 failures. Long outages, full disks and a lack of memory on both nodes were not among the faults.

## What made it cheap enough

These figures are rough. The first form, with five ranks and 200 messages a second, cost 3 CPU seconds a drain. The last makes about 15 drains a second on 12 busy CPUs.
The changes were made together, so their shares are unknown: fewer ranks and nodes, a fifth of the traffic, the fix above, and a pid namespace and a `/tmp` for each worker.
A wrong guess was that more jobs side by side would make more drains. A job at rest costs about 45 ms a second, so two jobs for each CPU are enough.

## What this does not show

All jobs ran one program under Open MPI 4, on one machine. Most drains moved one rank of a few MiB, and no wave had more than two ranks. No node died while it held a running rank.

## The other long checks

`make site`, cut to 4 users and 30 takes, passed on ff47125e beside the drains. All 14 scripts ended as they do under `sbatch`.

`make nine-days`, cut to six minutes, passed on cee3621b. It had 26 reclaims, 16 reboots, a roll of six nodes, a slow node and a killed launcher. All 286 rounds of LAMMPS equalled `mpirun`'s, and every level held.
Neither ran in its full length. The test of the stuck group passed on 2f6a4851 and on cee3621b.
