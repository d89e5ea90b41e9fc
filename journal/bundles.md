# Bundles from node to node

## The problem

With 4 ranks a node, 23 of a rank's 26 neighbours are on other nodes, and each message costs a write and a read. On stand-in nodes that is 14 µs a message, as under `mpirun`.
[The relay](relay.md#halos-the-relay-loses) saves those calls, but on a full node its thread has no core. A model without MPI gained 2.2 times when waiting ranks did that work.

**Roofline.** A node of 2 by 2 by 1 ranks has 92 such messages for 26 nodes, so it can save 72% of its writes. At 10 Gbit/s, its 92 KiB take 75 µs however they are sent.
In the benchmark's ring of 8 nodes, a rank needs about 2 writes for 23. Its floor is two passes through shared memory, and one such halo within a node takes 54 µs or more.

## Options

The first three were only reasoned about.

| Option | Verdict |
|---|---|
| One rank forwards for each pair of nodes | It may end its own wait and compute, while others still need it |
| All ranks share the node's sockets | It needs connections that the agents make, and a way to take one from a rank that is stopped |
| Bundles replace the direct links, as the relay does | A flush would need its mates' help, and each change of route a dial |
| Shared boxes, which any rank sends on its own direct link to one of the addressees | Chosen. The sender has frames in the box, and the receiver waits for one |

A bundle is only a short cut. Each frame's own link stays open, and resends what is not acknowledged. So nothing in a move knows of bundles, and none has to arrive.
The price is that frames can come twice, and acknowledgements out of order. `detours_test.cpp` loses, repeats and reorders them among flushes, broken links, withheld credit and rendezvous. The simulator has no bundles.

Nobody waits for a box to fill. Each rule that we found for a full box needed to know which step a mate is in, and could stay out of step for good. Ranks that come later put their frames in while the first one writes.

## What each change gained

The first version, 411a8a86, took a halo of 1 KiB only from 336 to 293 µs. We guessed that boxes went out too empty. Commit 17350de5 has switches and counts, and 8df4917a removes them.
These are microseconds on 8 nodes of 4 ranks under Open MPI 4, as the median and range of six runs. From the third row on, nothing suspends the bundles.

| Variant | Halo of 1 KiB | Kept |
|---|---|---|
| No bundles | 369 (357 to 540) | |
| One late burst suspends a rank's bundles, as it does its batches | 380 (293 to 486) | No |
| No suspension | 176 (160 to 232) | Three late bursts suspend them |
| And lone messages pass the boxes by | 199 (148 to 1,484) | No |
| And one write for each mate | 197 (171 to 701) | No |
| That, and no help from ranks that wait | 185 (171 to 315) | No, though it shows no gain from that help in this pattern |
| That with help, and a wait of 20 µs for a full box | 185 (154 to 241) | No |
| Or of 80 µs | 195 (165 to 1,290) | No |
| No boxes, so only a rank's own messages share a write | 212 (193 to 258) | Where a box is full or locked |

So the guess was wrong. A rank wrote about 3 bundles a step, for 23 messages. But a few ranks were always suspended after some interruption, and all others waited for those.
In the profile most of the time is the wait in `epoll_wait` and the poll around it. The copy into a box is under 1%.

## The result

Commits c639e860 and 75b6ab88 took turns, three times. The jobs were root's. This is the later commit's time over the native one, as the median and the range:

| 8 nodes of 4 ranks | Open MPI 4 | Open MPI 5 | MPICH | Intel MPI |
|---|---|---|---|---|
| Halo of 26, 64 bytes | 0.64 (0.30 to 0.79) | 0.37 (0.34 to 1.18) | 0.36 (0.34 to 2.08) | 0.30 (0.28 to 0.60) |
| Halo of 26, 1 KiB | 0.42 (0.40 to 0.83) | 0.53 (0.45 to 0.97) | 0.26 (0.25 to 0.26) | 0.35 (0.34 to 0.41) |
| Halo of 26, 4 KiB | 0.93 (0.86 to 1.00) | 1.08 (1.05 to 1.44) | 0.65 (0.49 to 0.65) | 0.88 (0.76 to 0.91) |
| Halo of 1 KiB and a sum | 0.85 (0.81 to 0.87) | 0.96 (0.86 to 1.02) | 0.60 (0.58 to 0.60) | 0.77 (0.67 to 0.84) |
| The same after 325 µs ±10% of computing | 0.89 (0.84 to 0.90) | 0.90 (0.82 to 0.98) | 0.71 (0.66 to 1.20) | 0.83 (0.77 to 0.85) |
| Halo of 1 KiB after 325 µs ±90% | 0.93 (0.91 to 2.02) | 0.97 (0.57 to 1.03) | 0.77 (0.73 to 0.78) | 0.88 (0.84 to 0.93) |
| Allreduce, 8 bytes | 0.65 (0.60 to 0.65) | 0.42 (0.20 to 0.51) | 0.79 (0.77 to 0.81) | 0.45 (0.44 to 0.45) |
| Allreduce, 4 KiB | 0.47 (0.44 to 0.51) | 0.38 (0.19 to 0.40) | 0.31 (0.30 to 0.33) | 0.69 (0.66 to 0.79) |

Microseconds under Open MPI 4:

| | Before | After |
|---|---|---|
| 8 nodes of 4: halo of 1 KiB | 405, 1,010, 368 | 151, 302, 156 |
| With a sum | 561, 526, 488 | 412, 381, 347 |
| With a sum, after 325 µs ±10% of computing | 1,200, 819, 791 | 712, 687, 693 |
| After 325 µs ±90% | 869, 864, 840 | 1,690, 780, 737 |
| 4 nodes of 8: halo of 1 KiB | 721, 597, 309 | 210, 444, 152 |
| 16 nodes of 2: halo of 1 KiB | 378, 365, 392 | 234, 210, 199 |

The rows with a sum include the gain of [shared rounds](shared-rounds.md), about 30 µs. **The target of half the native time holds for the halo alone, and is missed with a sum,** at 0.6 to 1.0.
With no suspension at all, that row took 248 to 565 µs with a median of 275. So we suppose that suspensions still strike there, perhaps through the sum's lone messages. That is the next thing to count.

Not measured: separate machines, a link with a limit, a true grid of nodes, whose boxes hold fewer messages, and the loss in a drain.
