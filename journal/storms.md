# Many drains as one problem

## The problem

Each source chose its destinations alone, from the root's view of a heartbeat ago, and skipped one empty node for each draining node with a lower number.
At 73ba6eef, on stand-in nodes with links of 100 Mbit/s:

| Case | Before | Now |
|---|---|---|
| 12 notices and 12 spares | Sources collided in 5 of 5 runs, with up to 8 ranks on one spare. The job died in 2 | Each spare has one node's ranks, by health command, SIGTERM and `--here` |
| 12 of 32 nodes, one spare | Nearly all chose the spare. The job died in 4 of 4 | It lives, with 4 ranks on a node at most |
| 30 of 64 nodes, 34 free slots | Exit 1 with 8 slots free: lost races counted as attempts | Exit 0 |
| Four destinations are drained in turn | Exit 1 after 0.8 s of 60: aborts that froze nothing counted as stalls | Exit 0 |

These are the first four tests of `tests/system/test_storms.py`.

## Who decides

| Design | Why not, or why |
|---|---|
| Every source computes one plan for all from the view | Notices come at different times, so the views and the plans differ. And each of 333 sources fetches 1,000 reports. Not built |
| A destination takes one source at a time, and the others retry | The k-th source can lose k races, so messages grow with the square. Not built |
| The command plans for all its nodes | No command orders a SIGTERM. Not built |
| Each order asks the root, which places it beside its earlier answers | Chosen. One question for each attempt, and the answer has only its destinations, its witnesses and the ids of the hosts |

The root may be a victim, so it must hold nothing that counts. It keeps a promise only until the source's report shows that the answer was taken. From then on the report lists
the moves, and a new root has all that it needs. A promise that only expired would have kept a spare from others for seconds after a refusal. Bookings at the destination still decide.

A whole group goes to an empty node, or else to an idle link, and only then to the least crowded node. Ranks that may be parted go by crowding first:
by links first, one source would spread eight ranks over seven nodes, and the next would put all its eight on the one that was left.

Requests are served in the order of their arrival, and never rearranged. With equal groups that finds room whenever there is some. With unequal ones it is bin packing, and can miss.

## The simulator

`simulate storms` gives a third of the nodes a notice within 2 s, in six layouts, with the root among the victims in half of the runs. A copy takes 4 s.
The table has its first six seeds, before any change below. Heartbeats are included, over 31 s.

| Layout | Control messages for each node: of 125 | Of 1,000 |
|---|---|---|
| As many spares | 83 | 106 |
| One spare | 87 | 97 |
| Just enough slots | 84 | 98 |
| No free slot, but a deadline | 83 | 99 |
| Too few slots | 79 | 91 |
| One node's destination is reclaimed six times | 84 | 91 |

Eight times the nodes cost 1.1 to 1.3 times as much for each, since a question takes one more hop. A later run was cut off after 234 seeds on 1,000 nodes, all of which passed. [Of the other 766, one failed](thousand-machines.md#the-simulator). The scenario found two faults.

**Two stalls, in 1 of 120 storms.** The first node heard of no other drain and froze. Then its destination got a notice, and the job ran again until the common freeze.
A drain with a deadline now lets its ranks run until 2 s after its notice, if there is time. Commands without a deadline do not wait, since every single drain would pay for it; they can still stall twice.
The scenario's staggered drains had no deadline at first, and now have that of a real notice. With the wait taken out, the same seed fails again.

**Four seconds for nothing.** A node that retired waited for all its children to leave, also for drained ones that had lost power. The slowest drain should take 8.5 s at most. In about 80 storms on 256 nodes:

| Change | Storms whose slowest drain took 10 s or more |
|---|---|
| None | 72 |
| Do not wait for retired children | 33 |
| Say goodbye to former parents on retiring, and not only at the new parent's first reply | 22 |

In the one remaining case that was traced, the simulated network had delivered a heartbeat after its sender's goodbye. TCP does not do that. The node has no ranks by then.

## Twins in a storm

`bench/storms spares --nodes 18` or `24`, on five cores of a machine with a load of 100, so the times are rough.

| | One node | The storm, from the first notice | Its stall |
|---|---|---|---|
| Each node chooses its method, 3 runs | 8.9 to 9.8 s | 19.9 to 21.4 s | 1.6 to 3.1 s |
| No twins from four drains on, 1 run | 9.3 s | 11.4 s | 5.3 s |

The guess was that the sources' probes disturbed each other's spares. The logs showed otherwise: the nodes chose one twin or two, and all waited for the slowest to catch up, until the deadline
stopped them. Twins saved the job 3 s once for all drains together, and kept every node for 9 s more of a notice of 30 s. So notices in a storm get none. Drains without a deadline keep theirs.

One run at the full 96 nodes, on those five cores and at a load of 166, missed the targets: 16.7 s against 9.9 s, with stalls of 10.5 and 3.0 s. An inspection took 3 s there, and the probes
put a copy at 5 to 11 s, so 20 nodes saw their deadline near and froze without the others. The job lived, and each spare had one node's ranks. That size needs an idle machine.

## At 96 nodes, on an idle machine

`bench/storms spares one-spare --samples 1`, six times at 8efbbfb9, on 32 cores of an AMD EPYC with Linux 6.18. All had seed 0, whose victims include the root. That is 6 samples a row, not 20.

| Row | One node's drain, s | The storm from the first notice, s | Stalls, s | Largest share |
|---|---|---|---|---|
| As many spares | 10.6, 8.9, 15.1, 9.2, 8.9, 9.1 | 12.2, 11.7, 12.4, 12.1, 11.5, 11.9 | One each, 5.1 to 5.4 | 1 |
| One spare | | 12.0, 12.3, 12.0, 11.7, 11.7, 11.9 | One of 5.3 to 6.7 in five; 6.4 and 0.9 in the sixth | 2 |

Every job lived. The worst storm took 1.36 times the median single drain, against a target of 1.3. Two of its seconds are the spread of the notices, for which the first drains wait
so that the job stalls once; from the last notice it is 1.10 at most. The second stall was not traced.

## All or nothing

The root places all of a drain's ranks or none. While one rank waits for another destination, the others do not freeze. If it has a lasting obstacle or no room, they are called off at once.
Holding them prepared was the first plan, but under a deadline that would have kept the spare from other nodes for the whole notice.
They are called off only after their own inspection, so that each still reports its own obstacle. A rank with a passing obstacle holds nothing, because it may be waiting for its neighbours' moves.

A planted bug that let the root place part of a drain was not caught: the ranks of one first node are placed whole anyway, and the storms have no joined groups. The simulator checks the freeze instead.

## Evening out

A crowded node used to move ranks only to a node below its share, and after a storm there is none. It now moves a group to any node that then has fewer ranks than it had itself.
Each such move lowers the sum of the squares of the loads, so ranks do not go to and fro.

## A second wait among a few drains

A node that had waited in vain for a snapshot was made to wait again for the freeze. A second reader (a model) saw that one of two or three drains could then lose 16 s to a straggler, where it had lost 8 s. Such a node goes on alone again.
A silent root may still hold a single drain for 8 s, in place of as long as it has worked. In two rough trials with a stopped root, another took over within 4 s, and the wait for the freeze ended at once.
