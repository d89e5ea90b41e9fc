# The chase

[Waves](waves.md) need a pre-copy that can catch a rank which rewrites all its memory once a second. The older pre-copy sends only what seems clean, and so sent nothing of such a rank.
A rough patch had shown the order that works: send first what was written last. This entry says how that patch became the product, and [where-a-drain-goes.md](where-a-drain-goes.md) has the timings.

## Finding the writes

| Option | |
|---|---|
| Protect each piece just before it is read, as the patch did | The rank pays a fault for each page that it writes again, and the freeze must still digest all pages, because a pin can write unseen. Not built |
| Protect one page of each piece | It needs Linux 6.7, splits huge pages, and interrupts the rank's core. Not built |
| 128 bytes of each piece, as the patch also did | It misses halos, which change 2 of 700 values in a row of the ocean model |
| **Read one whole page of each piece** | Chosen. It works on any kernel, and costs the rank nothing. A sent piece is sampled at another page each time, and compared with the digest of what was sent |

Since the freeze digests every page anyway, tracking could only have guided the order. The tracker is still started, with no page protected, because the quick reading of `smaps` needs it.

## The order

`ChaseOrder` has no I/O, and its tests run it against formulas. The first form sent pieces that were seen once before those that were seen twice.
Against a sweep at twice the link's rate it left 312 of 500 pieces, where 250 is the least, because it sent old pieces just ahead of the sweep. Ordered by time alone it leaves 252.

## The pace

| Option | On `full`, as an ordinary user |
|---|---|
| The older pacer: a probe every 2 s, and then 80% | A probe that one CPU limited held the next waves at 1 GB/s. They sent 23 GB for 15 |
| A fixed 2.7 GB/s | 17.6 GB. It needs to be told the link's rate |
| 92% of the drain's own measurement of the link | A wrong guess. On a full node that probe read 0.45 to 0.95 GB/s on a link of 3, and half of each rank was left |
| **Send freely until packets queue on the source, and then at 93%** | Chosen. The socket's own count of queued bytes tells a full link from a lack of CPUs, and from a slow receiver |

## The proof in the freeze

The scanner that replay already had now digests each page by itself, and folds the digests of 64 KiB. The source computes the same fold from the digests that it kept while sending.
The pages are listed during the capture, and the scan runs beside the local files and the last dirty pages. Blocks that differ follow on the same streams.

With a log open on a local disk, each freeze also read the mappings and descriptors of all the node's processes, on one thread, for 30 ms. It now takes all CPUs for that.
