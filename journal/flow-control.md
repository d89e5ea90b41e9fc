# Flow control

**Problem.** Two promises pull against each other. Memory must be bounded while a peer is frozen or
slow. Yet programs lean on MPI's buffering: they send 100,000 messages before a barrier, or send head
to head, and a bound that waits for a matching receive would hang them.

## Credit

| Option | Outcome |
|---|---|
| Return credit when a message is received by the program | Only reasoned about: hangs a receiver that waits in a barrier |
| Beyond the credit, send an envelope and leave the data at the sender | Only reasoned about: a blocking send then never returns, and envelopes are unbounded too |
| Return credit on arrival, always | Only reasoned about: the service thread would fill a computing rank without limit, which native MPI does not |
| Return credit on arrival up to 32 MiB of unexpected messages; beyond that, only while the program waits | Built first. Every receive waits a few microseconds, so [the bound never held](bugs/streams-to-one-rank.md) |
| Beyond the bound, credit only for the senders that a receive names | Only reasoned about: hangs a rank that waits for a third, which waits for the sender. Open MPI 5 names none |
| Find the cycle of waits | Only reasoned about: a program that polls, or receives from any rank, waits for nobody in particular |
| Beyond the bound, credit as the program takes that sender's messages, and more as time passes | Built |

A rank that waits for a slow peer and one that waits for a message without credit look alike, and the second must not hang.
So the bound rises with time: by a quarter every 250 ms in which the program receives nothing, and otherwise by one window.
A sender that a receive names [is relieved quickly](bugs/busy-rank-passes-over-slowly.md), and [the rise is kept](bugs/same-wait-in-every-step.md).
A program that needs 1 GB waits about 4 s for it. A peer that is slow for seconds lets short messages pile up, as it does natively.
A move does not: the bound stays while any rank is frozen.

Long messages never pile up, since a crowded rank asks for offers. Long is over 64 KiB, Open MPI's limit on TCP. Two ranks
that sent 50 MB head to head hung under MPICH's own launcher with messages of 16,000 bytes, but not under Intel MPI's with
256,000. So Intel MPI's ranks ask for no offers.

A channel's window is 1 MiB. A sender copies up to 16 MiB for one peer and 32 MiB in all, and
beyond that leaves messages in the caller's buffers.

With the receiver stopped for 4 s, the peak memory of the sender grew by 17.7 MB at 40,000 messages of
4 KB a second and by 16.4 MB at 400,000 of 200 bytes; the receiver's by at most 18.3 MB as it caught up.

## A bound at last

The rise above had no end, so a rank that waited for a slow peer was killed for memory. `mpi/flood-at-memory-limit` shows that on 0.3.0.

| Option | Outcome |
|---|---|
| Ask those that the rank waits for, and take silence for computing | Built in 3bb93e89 and removed: [three correct programs crawled](bugs/flood-beside-slow-peer.md) |
| Write the surplus to a file | Only reasoned about. ferry must need no disk, and Open MPI 5 keeps the messages itself |
| Only a bound by free memory | It ends the kills. But a rank would still fill its node within seconds, where `mpirun` takes 13 MiB, and a drain would have to carry that |
| **That bound, and holding back on positive proof** | Built |

The agent already answers a crowded rank every 250 ms. It now adds half the node's free memory beyond 64 MiB, divided among the ranks that ask, and no relief takes more. A program that needs more than its node has stands still with a message, where it used to be killed.

The proof avoids each fault of the first attempt.

- Only a thread in `MPI_Recv`, `MPI_Wait` or `MPI_Waitall` asks, and only if the rank has no send open and every open receive names a rank. So a wait in a window's call never counts.
- The answer comes from the other rank's service thread, and silence counts as a wait for a sender after 2 s.
- A rank that has called MPI since it was first asked, and has not ended the wait, may be polling. The reliefs are then quick for the rest of that wait.
- A rank may watch a file that the sender writes, so reliefs go on every 10 s. Such a program gets 1 GB in under three minutes, where it took 4 s, and `mpirun` on one node would not end it.

The fast path has one more comparison for each arriving message, and `MPI_Recv` has a wrapper that writes a few thread-local words. [Their cost is within the noise](standing-cost.md#against-030-as-an-ordinary-user).

A second reader (a model) found two kinds of program that this proof made crawl. The seconds are rough, for 120 MB in messages of 2,000 bytes on a busy machine, where the quick reliefs took 4 to 7 s.

| Program | With the proof above | Now | Change |
|---|---|---|---|
| The awaited rank polls for a file that the sender writes at its end | 66 s to over 80 s | 15 to 18 s | Messages of under 8 KiB are held only for the first 10 s. `mpirun` fails to end such a program only if its messages are above the eager limit |
| One thread listens for an idle rank, and another needs a message behind the flood (`mpi/flood-beside-listener`) | Over 80 s under Open MPI 5 | 6 to 7 s | No wait counts with `MPI_THREAD_MULTIPLE` |

Only one of Open MPI's threads polls, so its wait passed for the rank's. The idle rank waited for that rank in turn, and each then vouched for the other for good.
Programs with threads, and so mpi4py's by default, now have the bound by memory alone. A program that polls a file behind longer messages still gets a relief only every 10 s.

Under Open MPI 4 the second program was slow in 0.3.0 too. Each `MPI_Recv` of a message that had long arrived slept until the listening thread handed the completion over.
A blocking call now polls once before it sleeps. `MPI_Irecv` with `MPI_Wait` still takes that detour.

## Data stays with its sender

The bound by free memory was broken four ways. A rank that waited in a broadcast took all but 64 MiB of its node, and the next allocation killed the job. The bound that a program had once needed
never fell. A paused agent's last answer served for every relief. And a sum behind 500 MiB of `MPI_Isend` never came on a node of 400 MiB, because the receiver had to store all that lay before it.

| Option | Outcome |
|---|---|
| Plain rendezvous from 4 KiB on for a crowded rank | Only reasoned about. Programs that count on buffering hang, as `held_back.c` and `backlog.c` would, and both end under `mpirun` over TCP |
| Offers that own their sender's copies too | Only reasoned about. A send that has ended would still need its sender alive, in every way that a rank can end. It is simpler to copy only 1 MiB of what may become an offer, unless the peer is being moved |
| Offers that need no credit | Only reasoned about: nothing would bound them |
| Count collectives as waits for a slow rank | Only reasoned about. It would mend one case, and the next kind of wait would fill the node again |
| **Offers that the receiver fetches as it has room** | Built |

An offer keeps the message's place in the matching, and only its end comes later. So only the program's own messages may become offers: the standing receives of MPICH, of windows and of Open MPI 5 need theirs in order.
A header's bit says that a message could have been an offer. Such messages and their offers take no credit away from their sender, since the flag `crowded` stops them within two windows. That is what lets a collective's message through with no relief at all.

At first a sender's offers were fetched strictly oldest first. An independent tester (a model) put one short blocking send behind long offers that had had their share, and it [never ended](bugs/short-sends-behind-isends-hang.md).
So offers wait in two classes, and neither waits for the other.

Reliefs could not all go. A sender that waits in `MPI_Send` for a rank that waits for its next message looks like one beside a slow peer, and someone must then buffer. What changed is what backs them.

- The end of an interval only decides who is due. The agent's answer carries that out, with the room that it has just measured. So the remembered room, the remembered freeze and its time limit are gone.
- The bound that never fell is gone. A known need is one relief, which is given at the first answer.
- Messages of over 8 KiB get quick reliefs only up to about an eighth of the free memory, and then one every 10 s.
  At first those of over 16 KiB between ranks of one first node got no more at all, on the belief that such a program hangs under `mpirun` too. With `--mca btl tcp,self` [it does not](bugs/eager-exchange-over-tcp-hangs.md).
  Two ranks whose sends wait for each other are exempt, since nothing else can end that. A longer circle is not, because one rank of it looks like a stage in a pipeline with a slow end.
  The eighth is a choice, not a proof: a program that later allocates over seven eighths of what was free can still be killed. A share of nothing would hang `mpi/flood-beside-listener`, which earlier releases ran.
- Short messages are passed over quickly whether or not a receive names their sender, as the MPIs do.

The questions to awaited ranks stay. Without them a rank beside a slow peer would take an eighth of a large node, and each drain would carry that.

Open MPI 5 matches by itself, and stores each fragment whole. Its eager limit is read anew for each send, so ferry lowers it to 4 KiB, its own limit within a node, for an `MPI_Isend` to a rank of the same first node while 8 MiB are in flight.
That depends only on completions, so a twin decides alike. Doing the same between nodes would hang programs that end over TCP. With threads it is left out, since the limit is one for all of them.

| Case, on 400 MiB | Before | Now | `mpirun` |
|---|---|---|---|
| A broadcast beside 500 MiB of `MPI_Send` | Killed | A peak of 61 MiB | 14 MiB |
| A sum behind 500 MiB of `MPI_Isend` | No end | 59 MiB | 24 MiB |
| Two floods, with 200 MiB allocated between them | Killed | 257 MiB | 214 MiB |

**Cost.** A message to a crowded rank takes a round trip more. A sender to a running peer copies 1 MiB of messages over 4 KiB, not 16, so `MPI_Send` waits sooner for a slow receiver.
A program that needs its backlog in every step waits for one answer of the agent in each. One that needs over an eighth of the node for messages of over 8 KiB waits 10 s for each further quarter. A paused agent now pauses a rank that needs a relief.
The fast path has one more flag to set for each send.

**Still open.** Each sender's first 1 to 2 MiB lie outside the bound. Under Open MPI 5, messages from other nodes, or from a rank with threads, must still be stored before a later one can come.

## The copy for the resend

A frame must survive its link, and the obvious ways cost either a copy of every message or a round
trip before every completion. Here a message is written from the caller's buffer first. Up to 4 KiB it
is then copied. Up to 256 KiB it is copied only when the program polls in vain, in time that was idle
anyway, unless the acknowledgement comes first. Larger ones go by rendezvous and are never copied.

## One system call for many messages

The first version wrote each message at once: 8.9 µs for each in a stream over TCP, the same as Open
MPI. From the fourth small write to a link since the last poll, writes are now held until the next
poll: 0.9 µs. If the program computes instead, the service thread sends them within 1 ms, and holding is
given up for a hundred times as long as it delayed them. The kernel's own ways were not tried: MSG_MORE
and Nagle's rule still cost a call for each message, and may hold the last for 40 to 200 ms. Which writes are held has since
changed: see [standing cost](standing-cost.md).

## Rings

The first ring took 0.96 µs for 8 bytes against Open MPI's 0.49. The writer cleared the next record's
length along with each record, so the reader missed in its cache twice. Clearing 32 lines ahead,
together with no longer zeroing a 1 KB array in each poll, gave 0.73. The ring has since stopped
clearing at all: see [standing cost](standing-cost.md).

## Each with each

A rank keeps links on a third of its descriptor limit. The first test of that proved little: for small
messages Open MPI's all-to-all talks to few peers, and 2,048 ranks took 37 s. With the linear algorithm
forced, they had not finished after 7 minutes on 8 cores, and 40% of the time went into going through
the waiting channels on a timer. They now wait in a queue that events move on. With 1,024 descriptors,
512 ranks take 30 s and 1,024 take 109 s: about 1.6 ms of CPU for each pair, half of it in the kernel.
2,048 then [failed for other reasons](scale.md#every-pair).

## Against Open MPI 4.1.4

`tests/programs/channels/speed.c`, two pinned ranks, µs for each message, median of 5 alternating runs.
The machine was a virtual one, and heavily loaded; the best and the median run differ by up to 2x.
The table is good for the larger differences only.

| Test | Bytes | Open MPI, rings | ferry, rings | Open MPI, TCP | ferry, TCP |
|---|---|---|---|---|---|
| one-way | 8 | 0.46 | 0.67 | 10.07 | 9.29 |
| one-way | 16384 | 5.03 | 3.24 | 14.82 | 12.97 |
| one-way | 1048576 | 106.18 | 75.83 | 291.40 | 278.80 |
| exchange | 1024 | 1.40 | 1.71 | 15.46 | 13.17 |
| exchange | 16384 | 8.25 | 4.60 | 20.44 | 20.00 |
| exchange | 131072 | 30.21 | 21.52 | 104.17 | 86.72 |
| stream | 8 | 0.16 | 0.45 | 8.18 | 1.16 |
| stream | 1048576 | 100.32 | 72.15 | 358.31 | 401.98 |
| allreduce | 8 | 0.62 | 0.98 | 14.91 | 12.48 |
| iprobe | 0 | 0.07 | 0.18 | 1.09 | 0.76 |

Small messages within a node are still slower than on Open MPI's own rings. The profile shows the lock
(13%) and the ring's fence, which a peer that may be asleep needs and Open MPI, which never sleeps, does not.
