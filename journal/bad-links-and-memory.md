# Bad links, the memory bus, and ranks that never wait

[The first detector](slow-nodes.md) needed a sign from the node's own counters, and then evidence that the others wait for it.
A bad link gives no such sign, and makes its own node wait like all the others. A neighbour on the memory bus takes no
core from the ranks. And a slow clock counted only against the node's own past, and only if it made others wait more.

A false alarm uses up a spare, so each choice below would rather miss a node.

## Links

Only the last option was built; the others fell to the reasons given.

| Option | |
|---|---|
| TCP's counters on the ranks' own sockets | Free, and good for loss. But a peer that computes delays its acknowledgements, so round trips and busy time follow the program. They say nothing about a spare |
| Timed messages between agents | They take the listed address, which need not be the ranks' network, and they time the wait for a core too |
| **A probe on a stream of its own, read from TCP's counters** | Kept. The same probe tests the spare |

A probe sends up to 1,000 small packets 200 µs apart, for the loss and the shortest round trip, and then 8 MiB. The bandwidth
leaves out the time in which the reader had no room. With a load average of 80 on 32 cores, 18 probes of sound links between
namespaces showed no loss, 11 to 15 µs, and 0.52 to 1.05 GB/s. So a defect needs a factor of four. The kernel counts in ticks, which
caps the figure near 1 GB/s: a link that falls from 100 to 10 Gbit/s is not seen.

**Which end?** A node probes two peers, and asks the first to probe the second. It blames itself only if both of its paths are
bad and theirs is good. It takes three such rounds before two good ones, each with other peers. The nearest numbers on both sides come first,
so that a slow path between racks convicts nobody.

**Its own ranks?** A node that collects everybody's data fills its link, and sees loss and delay. It is excused if its interface carries
a quarter of what the reference path does.

**When?** Only while every node waits 15% of the time, and only when the node's share of work has fallen by 15% or ten minutes have passed.

`bench/slow-nodes`, four nodes and a spare in namespaces, on that same busy machine, so the step times mean little:

| Fault on one port | Work in a step | Named after | Drained after | Others suspected |
|---|---|---|---|---|
| 1% loss | 2 ms | 19.9 s | 21.9 s | None |
| 100 Mbit/s | 2 ms | 19.9 s | 22.2 s | None |
| 1% loss | 10 ms | 27.9 s | 29.8 s | None |
| 100 Mbit/s | 10 ms | 28.0 s | 30.1 s | None |

In the first two rows the fault came just as the job's first check began, so they lack the time that a later fault needs to start one.

## The memory bus

A buffer larger than the caches would cost each agent hundreds of megabytes, and evict the ranks' data. The probe instead flushes 64 KiB
and reads it back: 28 µs for five tries. On the busy machine it gave 22 to 32 GB/s, and 8 to 30 with twelve more threads in `memset`.
That host has far more bandwidth than twelve threads take, so only a loss of 40% in seven samples of eight counts.

The ranks slow the probe too, whenever a phase reads much memory, and the node with most of that work then looks just like a victim. Stopping the ranks
for the probe would tell the two apart, but programs notice stops. So the loss counts only if other processes have begun to use half a CPU more than
before, and only if the other nodes wait more than they did. The spare is probed while as many threads as there are ranks write to memory at full speed.

The price: a neighbour that was there first, or that lives in another virtual machine, is missed.

## Ranks that never wait

A busy loop was already found in a job without any messages: named after 19.6 s, and drained a second later. A slow clock was not, because nobody
waited more. Now it counts as felt if the ranks compute 90% of the time. Such a node is also compared with the fastest clock of the job, which
the heartbeats carry, so it is found even if it was slow from the start. One node in turbo would then make all others look slow, so a suspect must
also be 30% slower than the median of its peers.

## Wrong guesses

- **That "every node waits" means the network.** When the work shifts from one node to another, both have waited in the last 16 s. The unit test that
  allows a healthy job no message saw probes after changes of phase. A check now starts only if every node also waited in its last sample.
- **That a node without a full window could report that it always waits.** The same test then saw one check at the start of every job.

## Not shown

Nothing here has run on real machines, and no hour of healthy load has. In 280 s of `healthy-links` on four nodes, nobody was suspected.
Stand-in nodes share one memory bus and one clock, so the memory and clock cases, and a link with added delay, exist only as made-up traces.

## A narrow link that was called lossy

In one test run a link of 20 Mbit/s was rightly drained, but for losing 0.5% of its packets. The ranks had filled its queue, and the probe's paced packets fell out of it.
The probe then left out its bulk, so the rate was never measured. Now a loss under 1.5% on a path with a standing queue does not stop the bulk, and a narrow link is
named first. The failure came once, and could not be made to come again, so only the order of the verdicts has a test of its own. Eight runs of both system tests passed afterwards.
