# The planner counts the whole loss

**The problem.** The planner chose the method with the shortest stall. On a source at a quarter of its speed it kept the job there for 23 s, to shorten a stall of 5.5 s to 1.2. The job lost 17.6 s, against 5.9 by a plain copy.
On full nodes its constants for the CPU time of sending were several times off.

The figures are, except in the next section, from the benchmark's rows, scaled down to ten cores: three or four ranks on four cores, and 2.4 to 6.4 GB. The other cores of that machine had a load of 70 to 300, and
shams read up to 2.8 s. Each figure is one drain, and every digest was right. **They show factors of two, and not tenths.**

## At full size

On a quiet machine of 32 cores, with the methods in turn within one job. Two of the smaller rows ran side by side on separate cores. Each figure is the seconds lost in one drain, and every digest was right.

| Row | Automatic | Stop-and-copy | Replay or pre-copy | Against the best |
|---|---|---|---|---|
| `slow` | 5.94, 5.61 | 5.53 | Not run | 1.0 to 1.1 |
| `fine` | 3.53, 3.34 | 5.60, 5.17 | 2.97 | 1.1 to 1.2 |
| `clean` | 7.07, 5.66 | 3.79 | 6.14 | **1.5 to 1.9** |
| `full-fast` | 5.04, 6.14 | 1.92, 1.79 | 5.58 | **3** |
| `crowded`, without `CAP_SYS_NICE` | 17.7 | The same method | Not run | |

`full-ocean` and `full-lammps` gave no result in that run, for no known reason.

On `full-fast` the probe read 0.86 GB/s, and the frozen copy ran at 9. The probe's threads had only the agent's share of CPUs that the ranks kept busy. Since 0655fe61 they get the ranks' share, if the agent may take it:
in one later run the probe read 6.65 GB/s, no twin was started, and the job lost 2.2 s. `clean` may have had the same cause, and was not run again.
The measure of the snapshots did not save `full-fast` either: it read 0.00 s for the first. The ranks had arrived seconds before, so there was probably no baseline yet.

## What each change gained

| Change | Row; T | Seconds lost before | After | By stop-and-copy |
|---|---|---|---|---|
| Count the slowdown, end the pre-copy, time the first snapshot | Quarter speed; 5.0 | 17.6 | 10.9, 11.1 | 5.9 |
| Do not blame the agent for what it runs on spare cores; count the pre-copy's start | The same | 10.9, 11.1 | 6.0, 6.3 | 5.9 |
| Both | Half speed; 5.0 | Not run | 5.9, 6.1 | 6.0, 6.2; by replay 5.1, 6.4 |
| The frozen ranks' share of the CPUs, as root | Three busy loops a core; 5.0 | A stall of 11.3 | A stall of 5.5, 5.7; 6.3 and 6.4 lost in the end | 11.8 before |
| Measure the link before the pre-copy of a full node | Clean, full, no cap; 1.5 to 2.1 | 6.2, 4.4 by forced pre-copy | 3.0, and 13.5 in a job whose pace did not return | 2.1, 8.7 |

What is left at a quarter of the speed is the same for every method: 0.7 to 1.0 s of preparation, and 0.2 s of capture.

Two rows were still worse than a plain copy. Four full ranks with steps of 1 ms lost 3.0 and 3.2 s at 10 Gbit/s, where T is 2.5: each snapshot cost 0.55 s and saved 0.7, and the look at the pages came on top.
With no cap they lost 1.0 to 1.5 s, against 0.9 to 1.0. The planner rightly started no twin, but the look and the probe cost that much.

## How to see what the job loses

| Option | Verdict |
|---|---|
| The node's health watch | It sees a low clock, steal and memory, but needs two samples of 2 s. Used for those |
| The ranks' time in the run queue, from `schedstat` | Known before the preparation has ended. Used |
| The rate of messages | Exact for short steps. A job with steps of a second shows nothing in time, and a change of phase looks like a loss. Not built |
| A probe of the destination's CPUs | It would show a destination that is as slow, but delays every drain. Not built. The destination only tells whether it has the source's very CPUs |

The queue also holds the agent's own work. The first rule took all of the agent's CPU time off. On a slow node with a spare core that read under 65% for a true 75%, and twins were started.
Now the agent is taken to use the spare cores first.

**The wrong baseline.** The cost of a snapshot was first measured against the ranks' pace during the pre-copy. On a full node it read 0.09 s for three snapshots, while the drain lost 2.4 s. The drain's own work had made the ranks wait.
The planner also took that for slack, gave every rank a twin, and waited 3 s for them to catch up. Now the health watch's last sample is the baseline. The slack fell to 2 to 6%, and a snapshot read 0.55 s.
That row did not gain by it: it read 2.4 s before and 3.0 to 3.2 after, but the load and the senders' pacing had changed too.

## How long to look

A pre-copy watches the pages for 0.25 to 3 s, and may find nothing to send. Never to look would lose all that clean memory saves. So it may run up a loss of half of what it is likely to save, or 8% of what it could save at best.
Memory counts as unlikely to stay clean while the ranks write it faster than the link carries it. Once a twentieth has been sent, the start is paid for, and only the 8% count. These shares were chosen on paper, and not tuned.

On a slow node the start of a pre-copy is the larger cost: one that was cut after 0.4 s still took 1.0 s. So the planner counts the moves' preparation once more, and mostly does not begin.

Twins on a source at a quarter of its speed could lose 0.75 T in theory. Their stops and digests run at that speed too, and the first snapshot alone cost 4.9 s, before snapshots were streamed. Below 35% of its speed a node gets none.

## Constants that remain

A snapshot or a digest is taken to read 5 GB/s on each CPU, and 35 GB/s at most. The first snapshot's measured cost replaces the former. On a full node with no cap the probe read 3.1 GB/s, and the frozen copy then ran at 4.3.
The first guess, that it would scale with the CPUs that the ranks leave, gave 6.5. The factor is now 1.4.

## The agent's share of busy CPUs

Under autogroups, all the agent's threads together weigh as much as one busy loop.

| Option | Verdict |
|---|---|
| Lower the nice value of the agent's autogroup while ranks are frozen | Chosen. It needs `CAP_SYS_NICE` or `RLIMIT_NICE`, so **most ordinary users do not get it** |
| Senders in the ranks | The key would enter the rank |
| Senders in processes that share the agent's memory, with a session each | Needs no privilege. But one that is killed with a lock hangs the agent, and Slurm counts the agent's memory once for each. Not built |

## Late twins

On real machines one rank's log stalled for 18 s just before the freeze. The three other twins fell as far behind, were given up after 0.5 s, and their copy took a minute. The freeze now waits up to a tenth of a plain copy for them.
Only a unit test has run with that.
