# One inbox for each rank

**Problem.** Each pair of a node's ranks had two rings, of 256 KiB for a rank's first 32 links and 16 KiB after that. Once 128 ranks had all talked, rings took
up to 11 MB a rank, against 0.2 under `mpirun`. Each poll visited all 127, so one pair's latency rose from 0.45 µs to between 1.1 and 2.1.

The limit is set by cache lines. A small message must move one line between two cores, which takes 0.1 to 0.3 µs here, and each further line that both ends write adds as much.

| Option | Outcome |
|---|---|
| One ring for each reader, in which all writers reserve room | Only reasoned about. The shared tail is a second line for each message, and a writer that is stopped between its reservation and its seal holds up all others |
| A pool of blocks for each writer, as Open MPI has | Only reasoned about. It needs no atomic operation, but a few slow readers use up the blocks that the others need |
| Small rings alone | Only reasoned about. A sender could leave just 2 KiB with a rank that computes |
| A small ring for each pair, and a pool for each reader | Built, in f7b68358 |

- A pair has one page, or four if the called rank has under 16 links. So memory still grows with the square, but by 2 KiB a peer. The pool has 32 blocks of 16 KiB.
- A link that finds no free block writes through its ring. So nothing waits for the pool, and it needs no lock and no wake-up.
- A ring has only 28 or 124 lines. While its reader is behind, the writer adds to its last block, so thousands of small messages still fit.
- The end that closes last gives back the unread blocks. A stopped writer may yet copy into its block, so the reader cannot.
- With more than 8 rings, one that has been quiet for about 6,000 polls is no longer polled. Its writer then sets a bit in one line of the inbox. A sleeper is signalled once, and not by each link.

## Figures

`bench/every_pair.c` with 128 ranks and messages of 32 KiB, on ten cores of a busy virtual machine, in two turns. Pairs of cores are near or far by chance, which changes times by up to a factor of two.

| | Before | After | `mpirun` |
|---|---|---|---|
| Shared memory, MB a rank | 4.10, 4.10 | 0.89, 0.89 | 0.19, 0.19 |
| One way, 8 bytes, µs | 1.93, 2.13 | 0.50, 0.22 | 0.70, 0.69 |
| 1 KiB | 1.59, 2.05 | 1.02, 0.55 | 1.09, 1.06 |
| 32 KiB | 3.7, 2.7 | 4.0, 3.8 | 6.1, 5.7 |
| 1 MiB | 48, 33 | 58, 55 | 90, 94 |

Two rounds do not touch all of the old rings, hence 4.1 MB and not 11. Later, [relayed links](relay.md) left pairs that seldom talk without a ring.

**The price is about a tenth of the bandwidth.** Each block costs an atomic exchange on a line that the reader has just written. `bench/run --only within`, in three turns:

| Row | Before | After | `mpirun` |
|---|---|---|---|
| 1 MiB, GB/s | 16.6, 15.4, 28.7 | 14.3, 13.9, 27.4 | 14.9, 14.8, 26.8 |
| 8 bytes, millions a second | 8.7, 5.7, 6.3 | 9.0, 5.4, 5.9 | 15.3, 6.4, 6.4 |
| Generator's step, ms | 0.44, 0.47, 0.45 | 0.44, 0.52, 0.46 | 0.43, 0.51, 0.45 |

Halos among ten ranks (`bench/interfaces halos`) went from 0.8 of `mpirun`'s time to about 1.0, at 1 KiB and at 64 KiB.

## A wrong guess

The agent keeps each inbox's memfd, and at first dropped it whenever the rank was not on its node. But a call can be parked for a rank that is about to arrive. That rank then mapped
the call's inbox, while later peers wrote to a new one, and `test_windows.py` ended with "a malformed frame". Now the parked call keeps the inbox alive, and a rank checks that each new link names the inbox that it has.

## Strided messages

Under Open MPI 4 a strided message of up to 8 MiB was packed whole, sent, and then unpacked. From 1 MiB on it now travels in pieces of 512 KiB, so both ranks work at once and stay in their caches.
`bench/interfaces strided:4194304`, µs for a round trip, in three turns:

| | Before | After |
|---|---|---|
| Open MPI 4 | 2,260, 2,480, 2,200 | 1,190, 1,260, 1,280, which is 0.6 of `mpirun`'s |
| Open MPI 5, with fragments of 64 KiB for 256 | 1,610, 1,740, 1,580 | 1,050, 1,330, 1,990 |

The second row is within the noise, and would cost four times the writes between nodes. It is in 601c1d4c, and was taken out again.
