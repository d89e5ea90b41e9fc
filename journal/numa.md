# NUMA policies, and where pages arrive

## The problem

Job scripts bind ranks with `numactl`, and OpenMP programs place pages by touching them first. A move dropped the policies, and
put pages next to the CPUs that ferry had given the rank. With `--bind-to none` and `numactl --membind`, a rank's pages
arrived on both sockets. A model that is bound by memory bandwidth then runs slower for the rest of the job.

## Which node is the same node

| Option | Result |
|---|---|
| Keep the numbers | A rank that moves from socket 1 to socket 0 is bound to the far memory for good |
| **Follow the CPUs** | Chosen (`numa/topology.h`). The node of the berth's n-th CPU becomes that of the new berth's n-th CPU, as a thread's binding does. The other nodes are paired by distance, so a socket's high-bandwidth memory becomes the new socket's |

## How pages get to their nodes

| Option | Result |
|---|---|
| Set the policies before the copy | It does nothing for first touch, which has no policy. A pre-copy would need to stop the rank to read them, and a policy that binds can run a node out of memory. Not built |
| `move_pages` after the copy | It copies the pages a second time, in the freeze. Not built |
| **The source says where each batch lies** | Chosen (`numa/near_memory.h`). It asks for every 17th page, 8 of a batch. The receiving thread prefers the counterpart, or interleaves over several |

The policies themselves are set after the copy, and read back. A host with one node asks nothing and sends an empty list.

A batch of 512 KiB that lies on two nodes is interleaved, so seams are blurred. Pages that had spilled to the far socket at the source
now stay far, where a move used to bring them near.

## A node that is full

The kernel kills a process that is bound to a full node, even if the machine has memory left. The booking knows only the machine's total.
So after the copy the destination looks at those nodes, and if they have under 64 MiB or an eighth of the rank's size left, it turns the
binding into a preference and warns. Both figures are guesses at what a rank allocates later.

## What was measured

Only placement, in the lab's emulated guests (`tests/lab/test_memory.py`). No machine with two real sockets was at hand, so neither the
gain in speed nor the cost of the queries is known.
