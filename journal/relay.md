# Links between nodes

**Problem.** Every pair of ranks had its own link, and the agent's one thread made each, at 0.3 to 0.4 ms. A first all-to-all took 3.4 s among the 128 ranks of one node, and
[122 to 229 s](scale.md#every-pair) among 2,048. Each message was also a system call and a packet: the row `generator-1k` reached 21,000 messages a second a rank, and should reach 40,000.

By arithmetic, 4.2 million messages in 10 s on 32 cores may cost 76 µs each, and a call between two agents costs over 600. A step of `generator-1k` has 325 µs for its 26 messages.

| Option | Outcome |
|---|---|
| A TCP connection for each pair | Kept for a rank's first and busy peers. No other thread is on its path |
| Ranks share their node's sockets, and whoever polls reads for all | Only reasoned about. A rank that is stopped between its read and its deliveries holds up all. Without MPI, such writes reached 43,000 to 48,000 |
| One rank of each node forwards | Only reasoned about: it would hold up the others while it computes |
| UDP with segmentation offload | 58,000 without MPI, resending or congestion control. It needs a port for each rank. Not built |
| Links on a shared connection, each opened by the agents | Only reasoned about: 260,000 calls each way for each event loop |
| A thread in each agent that knows no links, and ranks that open them by packets | Built, in 9c30ffb0 |

The relay may drop any packet, so each bound and each failure has one answer. Packets carry their offset in the link, and a gap ends the link. A lost *last* packet leaves no gap, and a lost
acknowledgement would have cost the ten minutes after which a silent link is given up. So a probe on a relayed link is answered. Whatever the relay cannot do falls to a direct dial,
which already finds moved ranks and judges partitions, dead paths and MTUs. One rank of the node dials first, so that 128 do not.

## Every pair

`bench/every_pair.c`, 8 bytes, 2,048 ranks on 16 stand-in nodes.

| First direct links of a rank | Cores | First round, s | Second |
|---|---|---|---|
| 32 | 20 of a busy machine | 20.3 | 5.5 |
| 1,024 for a node, so 8 (89e7466b) | 32 idle ones | 6.4, 6.4, 4.7 | 3.3, 2.3, 2.2 |

The two rows differ in machine too. In a profile of the first design at 1,024 ranks, the relays' system calls took 2.5% of the time, and most went to ranks that yielded and slept while the agents made direct links.
On one node of 128 ranks the first round went from 3.4 s to 0.8.

## Halos: the relay loses

A step of `generator-1k`, 3 nodes of 9 ranks and 9 cores behind `tbf`, on an idle machine. Means of two runs of 1,100 steps:

| Links to other nodes | Step, µs | Thousands a second |
|---|---|---|
| Direct | 1,442, 1,168 | 18, 22 |
| Relayed, and the relay sleeps when idle | 2,517, 1,866 | 10, 14 |
| With a time slice of 100 µs | 2,510, 1,991 | 10, 13 |
| With real-time priority | 1,647, 1,565 | 16, 17 |
| It polls and yields for 100 µs | 1,771, 1,929 | 15, 13 |
| For 1 ms, so always | 908, 865 | 29, 30 |

With 18 ranks on a busy machine, ranks that slept at once to free their cores took 1,850 µs a step, against 840 on direct links.

We had expected the batching to decide. It works: with 6 ranks a node, the relay needs about 80 µs a step. But on a full node it has no core. A trace showed it waiting for 0.4 ms and at times for 10,
and the kernel cannot tell a rank that waits from one that computes. We suppose that with real-time priority it is woken for each rank's packets, and so batches little.

Only a relay that never sleeps wins. It then shares a core with a rank for good, and its gain is against a queue that is far costlier than loopback, where direct links reach 31,000 to 39,000.
Programs whose steps outlast its polling would get the second row. So halos stay direct since 8e584d18, and the last row was `FERRY_RELAY_HALOS`, which e99951c8 still has. [Bundles](bundles.md) then made it needless, and it was removed. **40,000 is missed either way.**
A relay with a core of its own was not measured.

## Greetings: a wrong guess

We expected greetings through the relay to shorten a move, since they cost the event loop nothing. On a node of 128 ranks, young links are still relayed, and the stall of `bench/full-node ranks-128` rose from 1.1 s to
1.9 and 3.8, on ten cores of a very busy machine. We suppose that calls to ranks that had yet to arrive were declined and backed off. Now a rank's first 32 greetings are direct whatever their route was,
and the stall was 0.82 s against 0.80 without a relay.

## Left out

- The simulator has no relay. `links_test.cpp` runs the ranks' ends under random losses and flushes, and `test_relay.py` runs real jobs.
