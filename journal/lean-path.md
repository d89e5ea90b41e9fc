# A lean path for pages

On a full node a job loses the source's CPU seconds per GB, times one rank's memory. [The earlier path](state-path.md) took 1.15 at the source and 1.03 at the destination,
and moved 6 GB/s with 13 cores at each end. The targets were 0.5 at each end on four cores, and 13 GB/s. **Both are missed:** see [the result](#the-result).

Figures are CPU seconds per GB. *A* is a quiet virtual machine with 32 EPYC CPUs of family 25 and Linux 6.18. *B* is a busy one of family 26 with Linux 7.3, and its figures are rough.
Both have huge pages only on advice, and BBR as their default. Links are emulated, so a sender's core also does the work of the bridge, and most of that of the receiver's TCP. No real network card was measured.

## Each change by itself

Small programs timed one stage each.

| Stage | Before | After | |
|---|---|---|---|
| Reading small pages, A | 0.43 | 0.12 | The buffer now starts at a page. `malloc` had put it 16 bytes into one |
| Reading huge pages, A | 0.40 | 0.08 | The same. On B alignment changes nothing: 0.17 and 0.05 |
| AES-OCB at each end, A; B | 0.12; 0.14 | 0.068; 0.053 | libgcrypt in place of OpenSSL 3.0. The records and their keys are the same, and a test compares them |
| Writing new pages, A; B | 0.45; 0.42 | 0.14; 0.11 | Huge pages |
| A sender, with its cipher, 4 cores, no cap, A | 0.57, 0.58 | 0.48, 0.49 | Reno in place of BBR. On 13 cores 12.5 GB/s became 16.5 |
| The same | 0.48, 0.49 | 0.44, 0.45 | Records of just under four bundles of packets. One of 256 KiB took five |
| Time taken from 10 busy cores at 25 Gbit/s, B | 1.16 to 1.39 | 0.89 to 0.98 | The receiver pauses for 0.5 ms, and is not woken. That costs it 0.1. On 4 cores 0.70 became 0.60, with 58% fewer acknowledgements |
| The whole destination, 13 cores, A | 1.02 to 1.10 | 0.90 to 0.96 | A stream takes eight adjacent batches. One job each, of 6 and 4 GB |

A part of the pause's gain may belong to the emulation, where the sender's core also wakes the receiver. With no cap it gained 5% on 13 cores and lost 5% on 4, within the noise.

## Huge pages without advice

| Option | |
|---|---|
| `MADV_HUGEPAGE` on the program's mappings | No call takes it back |
| `MADV_COLLAPSE` of each empty block | 0.16 on A and 0.51 on B, before any data |
| **Fill another area that has the advice, and move its pages by `UFFDIO_MOVE`** | Kept. It needs Linux 6.8. Older kernels get small pages, unless they give huge pages to all |

Only blocks that the rank fills get one, so it takes no more memory than at the source.

**A wrong guess: that a huge page is always cheaper.** B gives free blocks of 2 MiB back to its host, and keeps smaller ones. A huge page then costs 2.5 where small pages cost 0.42, and the copy fell from
3.2 to 1.2 GB/s. So the destination times its allocations, and takes the quicker size.

## Congestion control

Replacing BBR after `connect` gained a quarter as much as doing so before: its timers stay on. Only BBR is replaced, and only for a transfer's streams. CUBIC is as cheap as Reno, but an ordinary user may not choose it.

With 0.3% of the packets lost, both filled 10 Gbit/s. With 3%, BBR moved 0.8 to 1.1 GB/s and Reno 0.2. So a stream goes back to the host's choice once it has lost 1%.
The first version used Reno for the probes of links too, and the test that drains a lossy node failed.

## Compression

A stream had counted every wait in a write as one for the link. It now takes off what the kernel reports as time spent waiting for a CPU, or for the receiver's window. Its gain was not measured by itself.

## What lost, or was not built

| Option | Result |
|---|---|
| Encrypting and decrypting inside the rank | Not built. It would save the copies: 0.07 on A and 0.13 on B from small pages, under 0.03 from huge ones, and 0.05 at the destination. But no key may be in a rank's memory, and a running rank's pages must be copied anyway, so that the digest is of the bytes sent |
| `MSG_ZEROCOPY` | 0.78 in place of 0.66 on A. Emulated links copy anyway. It may win on a real card |
| `vmsplice` from a ring | 0.54 in place of 0.48 with no cap, but 0.97 in place of 1.25 with 15 senders at 25 Gbit/s. Only the receiver knows when the ring may be used again, so it needs messages of its own. Worth another try |
| Fixed socket buffers; `MSG_MORE`; records of 512 KiB | No gain |
| Batches of 244 or 120 KiB | No gain |
| One stream for each core, in place of 32 in all | The same rate, with 0.7 to 1.0 in place of 0.95 to 1.1 on 13 cores. Frozen ranks have no use for that time |

A shared window gains from the cipher, the alignment and the sockets. Its pages are still written through its file, on small pages.

## The result

`bench/copy-cost` on A, one job of three drains each, with the digests right. Only a job's first drain reads small pages.

| Cores at each end | GB/s over the whole freeze | Source | Destination |
|---|---|---|---|
| 4, with 3 GB | 4.9, 6.3, 6.0 | 0.75, 0.58, 0.62 | 0.54, 0.51, 0.51 |
| 13, with 4 GB | 8.0, 10.4, 11.1 | 1.13, 1.01, 0.95 | 0.96, 0.90, 0.91 |

On 13 cores the kernel's four copies take 36% of both agents' time, the cipher 12%, clearing pages 10% and the digests 4%. Most of the rest is spread over the network's code.
A program that only encrypts, sends and decrypts reaches 17 to 18 GB/s there, and takes 0.44 at the source on four cores.

On a capped link the sender's kernel costs far more: 0.9 with 4 senders and 1.2 with 15, against 0.45 with no cap. All cores then share one queue and its lock.
That, and not ferry's own code, is now most of what a full node pays.
