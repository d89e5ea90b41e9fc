# Short sums on many nodes

## The problem

Each node's leader gathered the partial sums of all nodes, by Bruck's allgather with a radix of 4. On 512 nodes it sent 13 messages, one after another, while its mates waited.
All 512 partial sums had to fit one post, so a sum of over 254 bytes went back to the library. Three nodes show neither. A model of one node's traffic in 512, without MPI, took
109 µs for that pattern, against 55 for one leader that doubles and 89 for ranks that all double.

The bits must stay those of the library's own tree, on any placement.

## Options

| Option | Verdict |
|---|---|
| The leader doubles | 55 µs in the model. It has nine rounds |
| Three ranks of a node exchange one partial sum each in a round | 43 µs, in five rounds. Chosen |
| Seven exchanges in a round, by four ranks | 53 µs in the model. Not built |
| Rounds only for balanced trees, and the allgather for others | Not built. It needs both algorithms, and nodes of 6 or 24 ranks would have had the slow one |
| Groups of nodes that hold whichever subtrees they have whole | Chosen. It follows any tree, so the allgather is gone from sums |

The nodes stand in the order of their first terms in the tree. A group is cut near its middle, where the largest subtree begins. A group that does not match a subtree holds several partial sums,
and sends them in one message. So a tree that fits badly costs bytes and never bits. The order for integers used to be a chain over the nodes, in which no two later nodes can combine. It is now balanced.

## What a round carries

Computed by the planner for the tree of recursive doubling. The second figure is the most partial sums that any node combines in a round; 4 is the least possible.

| Nodes | 4 or 128 ranks a node | 6 or 24 ranks a node |
|---|---|---|
| 100 | 4 rounds; 5 | 3 rounds; 9 |
| 128, 384 | 4 rounds; 4 | 4 rounds; 8 |
| 512 | 5 rounds; 4 | 5 rounds; 8 |
| 500, 1,000 | 5 rounds; 5 | 5 rounds; 10 |

The rounds are those of the first node. A post holds 32 partial sums of 4 KiB, so all of these are taken up to that size.

**Roofline.** A round needs one write, the wire, one read and one cache line from a mate: about 7 µs and the wire's latency over TCP. Five rounds are then 35 µs, against 63 for nine.
A node sends 13 partial sums, which at 4 KiB take 43 µs of a link of 10 Gbit/s. Halving and doubling sends 32 KiB from four ranks, in 22 rounds. So beyond 4 KiB the library keeps the call on more than 16 nodes.

No run has had 128 nodes with a core for each rank. On stand-in nodes of 32 idle cores, under Open MPI 4, c639e860 and 5618ee82 took turns. Microseconds of three runs:

| | Before | With shared rounds |
|---|---|---|
| 8 nodes of 4: 8 bytes | 65, 86, 66 | 50, 46, 44 |
| 8 nodes of 4: 4 KiB | 95, 109, 112 | 97, 66, 64 |
| 16 nodes of 2: 8 bytes | 105, 132, 106 | 88, 72, 64 |
| 16 nodes of 2: 4 KiB | 168, 213, 183 | 110, 113, 90 |

[The entry on bundles](bundles.md#the-result) has the ratios to all four MPIs.

## A short `MPI_Reduce`

Only the root of such a call waits, and programs count on that. So the library cannot repeat it afterwards, as it does when a sum of reals meets two NaNs, a maximum meets zeros of both signs, or ranks round differently.

| Option | Verdict |
|---|---|
| All ranks wait for the root's verdict | Not built. The call would cost an allreduce, and a root that first receives from another rank would hang |
| Only ranks with odd numbers wait | Not possible. The library's inner nodes are other ranks, which have left |
| The root repeats the library's steps with `MPI_Reduce_local` | Not built. Which of two NaNs wins could only be sampled, so the bits would no longer be certain. It also needs a trace for each root, made in some later call in which all wait |
| Only reductions that the library never has to repeat | Chosen: those of integers, but for the minimum and maximum of unsigned ones |

**So a short `MPI_Reduce` of reals is still the library's.** On 32 ranks of one node it took 1.6 to 1.8 times as long as under `mpirun`.
One integer went from 5.5, 5.7 and 4.4 µs to 6.4, 2.5 and 2.5, which is 1.93, 0.81 and 0.86 of `mpirun`'s time. With 256 bytes those ratios were 1.70, 1.15 and 1.26.

## Quiet rings

A poll made a virtual call for each ring, and for the relay's port. Now a ring shows the word that its next record will change, and a poll compares it.
In rough trials with four ranks on a busy machine, an `MPI_Test` that finds nothing went from 96 to 113 ns to between 71 and 99, against 32 to 46 under `mpirun`.

We had hoped that this would also shorten a halo of 8 bytes, since the calls were half of its profile. But that half is the wait itself. The rest is flat: no function has over 4%, and half of the ring's
read is the miss on the record's first word. On 32 idle cores that halo took 41, 22 and 21 µs before, and 24, 35 and 42 afterwards, so it shows no gain. One object for request, receive and completion was not tried.

## The third copy of a long message

A rank that waits copies its long messages for a resend, and we suspected that copy in a halo of 64 KiB on 32 ranks of one node. Commit 5618ee82 has switches for it, and 963f893d removes them.
Milliseconds of three runs: 3.6, 3.7 and 4.8 as it is; 4.9, 3.3 and 3.5 with acknowledgements first; 3.3, 3.0 and 4.4 with the copy put off for 64 polls; 3.4, 3.3 and 4.6 without it.
So it is not the cause, and without it a halo of 16 KiB waits 500 ms for acknowledgements. We now suspect the inbox, whose 32 blocks cannot hold 26 such messages. [That was wrong too](standing-cost.md#a-larger-inbox-gains-nothing). One copy through lent memory was not built.
