# Copying a rank's state

Stop-and-copy stalls the job for T, the time that all the state needs on the wire. Only sending fewer
bytes in the freeze can beat that, and whatever is done before the freeze must not slow the job.

## Digests decide, and tracking only guides

The source keeps a 128-bit digest of each page that went ahead (`memory/page_digests.h`, 32 bytes a page).
In the freeze a page goes again unless its digest is the same. That holds whatever has happened to
the mappings, and on any kernel. Write tracking tells the closing rounds and a snapshot which pages have changed.

At first the freeze did not read a page that was still protected. That [lost writes to pinned pages](bugs/direct-read-in-pre-copy.md). [Later](exact-tracking.md) we found a way to see the pins.

The freeze's reading is mixed in with the sending. One rank of 1.5 GB with a tenth rewritten, on its quarter of 10 Gbit/s
(T = 4.8 s), three moves each in turns, froze for 0.55 to 0.56 s when it trusted the tracker and 0.66 to 0.68 s without:
0.14 T, still within the target. A rank that writes almost nothing froze for 0.32 to 0.67 s without.

The destination maps the plain memory early. In the freeze it keeps what is still mapped in the same
way, unmaps the rest, and drops the pages that the rank has given up.

We had seen that a mapping must not be pieced together from two early ones, since the kernel cannot
join them and `mremap` then fails. We missed that a new part between two kept ones joins the lower,
whichever it belongs to. The audit found it as a crash after a drain. Of two neighbours with a new
part at their seam, only the larger now keeps its pages.

## What goes ahead

Protecting 1.5 GB would cost a rank that rewrites it 0.2 s in faults (the prototype's 0.6 µs a page).
So a pass protects and sends only pages of which 64 bytes have looked the same for 0.25 s or more. The
destination just allocates the others. Another pass follows only if this one settled two thirds of what was
left. Ranks that rewrite all of 6 GB sent at most 10 MB more than with stop-and-copy. A rank under 16 MB has
no pre-copy.

At first every page was looked at twice, and the allocating came afterwards. Now 16 pages speak for each
2 MB, all are looked at only where those disagree, and what has changed is allocated while the looking goes on
(`precopy/dirty_page_sampler.h`).

**A wrong guess: that the looking was what delayed a drain of rewritten memory.** One rank's pre-copy took 0.9 to
1.7 s before and 1.1 to 1.5 s after, in turns on a busy machine. The allocating takes that long by itself. Four ranks at
10 Gbit/s on an idle one:

| | Command, s | Freeze, s | Sent, MB |
|---|---|---|---|
| Allocating ahead | 9.38 (the machine's first), 6.35, 6.19, 6.29 | 5.08 to 5.09 | 6,033 to 6,042 |
| Not | 5.75, 5.85, 5.94 | 5.04 to 5.08 | 6,072 to 6,179 |

It stays: on a link that is faster than page faults it shortened the prototype's freeze from 325 to 183 ms, and the
job loses nothing while the command waits.

## Pacing

TCP would fill the link's queue, and each of the job's messages would wait in it.

The first rule backed off whenever round trips grew by 300 µs. It needed a floor, then a second probe for
when the agent had hardly run in the first (a drain of 48 MB had not ended in 180 s), then a test for a trickle
(a minute for 9 MB). And on real machines, whose round trips always vary by more, it still sat at its floor.

Now there is one rule (`agent/moves/precopy_pacer.h`): every 2 s go at full speed for 80 ms, and in between at
four fifths of what that reached. The probe's clock runs only during writes, so a trickle looks like a fast link,
and a bad probe lasts 2 s.

On three real machines, 4 x 1.5 GB at rest went back and forth under a job whose 3 ms steps are all latency.
Steps differ by up to a third with where the ranks are, which blurs the loss.

| Cores | Pace | T, s | Command, s | Progress lost, s |
|---|---|---|---|---|
| 4 | The first rule | 18.6 | 33.3, 34.2 | 7.4, 5.3 |
| 4 | None | 18.6 | 18.6, 21.8, 18.0 | 9.7, 2.6, 9.8 |
| 4 | Three fifths | 18.6 | 30.9, 35.2, 27.9 | 4.2, 7.3, 12.4 |
| 4 | **Four fifths** | 18.6 | 21.9, 23.0 | 6.2, 4.8 |
| 4 | The same, half an hour later | 14.3 | 24.6, 21.7, 24.1, 25.3 | 6.0, 7.2, 8.2, 5.6 |
| 2 | The first rule | 32.2 | 109.5, 87.9 | 29.1, 9.9 |
| 2 | None | 32.2 | 54.1, 58.5 | 17.6, 12.8 |
| 2 | **Four fifths** | 32.2 | 107.7, 70.2 | 25.8, 15.9 |

So with a core for each rank a command takes 1.2 to 1.8 T and loses 0.3 to 0.6 T. With two ranks to a core the
new rule **gains nothing clear**. There the senders, we think, wake too late for their turns. Letting them make up 10 ms in place
of 2 gave 69 to 77 s, but means bursts of 10 MB on a fast link, and was not kept. On this network, which the cores themselves
carry, no pacing at all does about as well; it was not tried on a link with a real queue.

At 10 Gbit/s, with a tenth rewritten and nine drains each, the first rule lost 0.68 to 1.11 s (median 0.81) and the
new one 0.57 to 1.01 s (0.76). **The command got slower**, from 6.7 to 8.4 s: the first rule crept up to the link's speed.

## A timeout

Each rank used to judge `--timeout` alone, by its own first 32 MB, and to wait 5 s for the others. Now the node
judges all its pre-copies as one (`protocol/move/precopy_time.h`), and no rank freezes while another's goes on.

We first let it decide after a tenth of the time, with a margin of 1.5. One of two drains with 45 s for a copy of
15 s then gave up after 4.5 s. But going on costs only the fifth of the link that is left free. With a fifth of
the time and a margin of 1.25, four of four such drains saw pre-copy through. Two with 25 s gave it up after 5.2 s,
all ranks together, stalled the job once, and were done in 19 s.

## Packing

The prototype got 1.00 from plain lz4 on smooth doubles, and 1.56 from byte planes and zstd. We add a
linear prediction before the planes. A stream packs only while it waits for the link, and backs off
from pages that do not shrink. An ocean rank with 230 MB of fields was sent in 150 MB.
[Later](state-path.md#compression) each batch got a choice between planes and plain zstd.

## Measured

Four ranks of 1.5 GB at 10 Gbit/s, on an otherwise idle virtual machine of 32 cores. One drain for each
job and quiet spells of 1 s, which is far less than `make bench` takes. Seconds, in the order of the runs.

| | T | Progress lost | Longest step | Command | Step after, against before |
|---|---|---|---|---|---|
| All rewritten, 9d1826e | 5.52, 5.02, 5.06 | 6.90, 4.96, 6.88 | 5.39, 5.42, 5.38 | 5.4, 5.3, 5.3 | 1.66, 0.93, 1.64 |
| All rewritten, 99d23de | 5.24, 5.18, 5.13 | 7.33, 5.80, 3.27 | 5.46, 5.46, 5.56 | 10.8, 13.7, 14.4 | 1.18, 0.92, 0.94 |
| A tenth rewritten, 99d23de | 5.34 | 1.77 | 0.63 | 6.8 | 1.10 |

The other two runs of the last row were cut off by a time limit.

- **A wrong guess: that the main number was lost in page faults and TLS.** The baseline's longest step,
  which includes 0.3 s of work, was already T. Its loss beyond that came from slow steps after the drain,
  whose cause we have not found. Step times drift so much that a loss of 3.27 s can be measured beside a
  stall of 5.2 s. So the main number has no gain to show, and TLS was left as it was.
- **A wrong guess: that allocating ahead cost the command 5 to 9 s.** We capped it at one second, and
  commands still took 7 to 21 s. The pacing had measured the link by the few pages that rest, and then
  sent those at that rate. With that mended, six drains each with no allocating, a cap of 1 s and one of
  8 s took 6.1 to 6.9, 6.3 to 7.6 and 6.2 to 7.8 s, and all stood still for 4.9 to 5.1 s against a T of 4.8.
  So it gains nothing here. It stays, capped at 5 s, for faster links and slower memory; that gain is unproven.
- **A wrong guess: that pre-copy slowed the job by 18%.** Five more such drains "lost" from -1.78 to 0.03 s,
  each with a longest step of 0.59 to 0.60 s. The host's memory bandwidth drifts by more than pre-copy
  takes. The benchmark now has a row with no drain in it, to show that.

## The freeze of an idle rank

A rank of 1.5 GB that writes almost nothing stood still for 65 ms in the median, and 10 were asked for.
Reading `smaps` took 30 to 78 of them: only that file has a mapping's flags, and the kernel first visits every page.

| Option | |
|---|---|
| Take the flags from before the freeze | An `madvise` in between is lost in silence. Planted, this fails `changing_advice.c` |
| The same, with every system call stopped by ptrace meanwhile | Exact, but a rank that polls its sockets would crawl for as long as the walk takes, and the move needs a new phase. Not built |
| A seccomp filter that reports such calls | It would have to catch `mmap` too, for the whole life of the job. Not built |
| Give the advice that should change nothing, and see whether the mapping splits | No advice is neutral about huge pages. Not built |
| Leave copies of `smaps` open beyond each large mapping, and split off its first page in the freeze | Kept (`precopy/smaps_cursors.h`). 2.6 ms, and all that is used is read while frozen. It needs write tracking, and serves the eight fullest mappings |
| Protect whole huge pages | Kept. Pieces of 512 KiB had split them all. A rank on huge pages went from 34 to 39 ms down to 13 to 26, six moves each on a busy machine |

**A wrong guess: that about 12 ms would be left.** It was 35. The benchmark's idle rank has message buffers, and
in the quarter of a second of the last pass it wrote 10 MB of them. So once under 32 MB are left, closing rounds
send all that was written, with no looking, for as long as each leaves a third less. If the first is in vain it
costs the rank up to 5 ms in faults. Eight ranks on an idle machine, five moves of each kind in turns:

| | Read in the freeze | Longest step, ms |
|---|---|---|
| No closing rounds | 9.8 MB | 33, 33, 35, 44, 52 |
| Closing rounds | 4.2 MB | 21, 21, 24, 26, 42 |
| The same, with no packing | 3.7 MB | 23, 24, 26, 26, 30 |
| The same, with `smaps`, search and capture one after another | 3.0 MB | 23, 24, 24, 30, 32 |

**A wrong guess: that those three could run at once.** The rank's own system calls waited for whichever was running,
for a lock or for their core. In a second arrangement 18 moves took 21 to 77 ms, 26 in the median. So they take turns again.

On a busy machine with two cores a node, in turns, 6 moves of the old code took 105 to 272 ms, and 34 of the final code
30 to 460, 44 in the median. Under more load it was 157 to 291 (10 moves) against 37 to 758, median 77 (34 moves,
second arrangement). The outliers that we traced were in passing and closing descriptors, beside a job of 2,048 ranks.

**The target is missed.** What is left is spread thin: about 2 ms to flush and stop, 2.6 for `smaps`, 3 for the
rest of the capture, 3 for the search, 6 for 3 to 4 MB of pages, 2 to rebuild, and 3 to vote, resume and dial.
Mapping the libraries ahead and sending their changed pages would save perhaps 3 more, and was not built.

[The benchmarks](../docs/reference/benchmarks.md) have the latest figures for all rows.

## What the job pays beside the stall

Step times drift too much here to show 2%, so we compared what the kernel counts, for one rank of 1.5 GB.

| | Before | After a move | After an abort |
|---|---|---|---|
| In huge pages, with `MADV_HUGEPAGE` | 1,430 MiB | 1,430 | 1,428, or **918** if it slowly sweeps its memory |
| Page tables | 2.98 MB | 3.01 | 3.01 |
| Pages still protected | 0 | 0 | 0 |
| Cores that it is bound to | 1 | 1 | 1 |
| Faults | | 70 in the first half second | as before |

- **Pages arrived on the wrong NUMA node.** The kernel places a page by the thread that first touches it, and
  that was the agent's. Its threads now take the nodes of the rank's cores (`numa/near_memory.h`). We saw that the
  writer's policy decides, for 102,400 pages of 102,400, but had no machine with two nodes. An unbound rank
  is not helped, and one that spans nodes gets them interleaved.
- **A huge page that is written after it was protected is split,** and after an abort stays so until the kernel
  joins it again. Only root may do that for another process, and inside the rank it would hold up the resume
  by 0.3 s a GB. Not mended.
- **Pre-copy needs a free core.** It takes the agent 3.9 to 5.5 s of CPU for 1.5 GB, three quarters of it in the
  kernel, with the emulated network. With a core to spare, the rank waited for its CPU no longer than usual. With none it waited for
  3.6 to 3.8 s, so a tenth rewritten would lose about 0.9 T and not 0.11. No function had much over a tenth of that time. Not mended.
- Faults on protected pages were 1,400 to 2,400 a move with a tenth rewritten, and 170,000 for the slow sweeper.

## Side effects

- The test of a thousand moves failed with the new buffers, and an agent held 18 MB. It passes since the
  agent has `malloc` map large blocks and give them back.
