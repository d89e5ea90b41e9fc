# Copying a rank's state

Stop-and-copy stalls the job for T, the time that all the state needs on the wire. Only sending fewer
bytes in the freeze can beat that, and whatever is done before the freeze must not slow the job.

## Digests decide, and tracking only saves reading

The source keeps a 128-bit digest of each page that went ahead (`precopy/ledger.h`, 32 bytes a page).
In the freeze a page goes again unless its digest is the same. That holds whatever has happened to
the mappings, and on any kernel. Write tracking adds one thing: a page that was protected before it
was read, and still is, need not be read again.

Trusting the tracker alone was only reasoned about. It leaves older kernels with nothing, and makes
each gap in the tracking a wrong bit. One such gap is a read into pinned pages, as with `O_DIRECT`,
which writes without a fault; so a rank that has read from files meanwhile is compared in full.

Do page hashes give pre-copy's gain? In bytes they do: with 4 MB of 48 changed, the freeze sends under
12 MB either way, the interpreter's own pages included. The price is to read all memory in the freeze,
which is mixed in with the sending. That was not timed at full size.

The destination maps the plain memory early. In the freeze it keeps what is still mapped in the same
way, unmaps the rest, and drops the pages that the rank has given up.

We had seen that a mapping must not be pieced together from two early ones, since the kernel cannot
join them and `mremap` then fails. We missed that a new part between two kept ones joins the lower,
whichever it belongs to. The audit found it as a crash after a drain. Of two neighbours with a new
part at their seam, only the larger now keeps its pages.

## What goes ahead

Protecting 1.5 GB would cost a rank that rewrites it 0.2 s in faults (the prototype's 0.6 µs a page).
So a round looks twice at 64 bytes of each page, 0.25 s or more apart, and protects and sends only the
pages that look the same. The destination just allocates the others. Another round follows only if this
one settled two thirds of what was left. Ranks that rewrite all of 6 GB sent at most 10 MB more than
with stop-and-copy. A rank under 16 MB has no pre-copy.

## Pacing

TCP would fill the link's queue, and each of the job's messages would wait in it.

The first rule backed off whenever round trips grew by 300 µs. It needed a floor, then a second probe for
when the agent had hardly run in the first (a drain of 48 MB had not ended in 180 s), then a test for a trickle
(a minute for 9 MB). And on real machines, whose round trips always vary by more, it still sat at its floor.

Now there is one rule (`agent/moves/courtesy.h`): every 2 s go at full speed for 80 ms, and in between at
four fifths of what that reached. The probe's clock runs only during writes, so a trickle looks like a fast link,
and a bad probe lasts 2 s.

Under `--timeout` the node judges all its pre-copies as one (`protocol/move/precopy_time.h`), and no rank
freezes while another's goes on.

## Packing

The prototype got 1.00 from plain lz4 on smooth doubles, and 1.56 from byte planes and zstd. We add a
linear prediction before the planes. A stream packs only while it waits for the link, and backs off
from pages that do not shrink. An ocean rank with 230 MB of fields was sent in 150 MB.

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

A rank of 1.5 GB that writes almost nothing stands still for 45 to 62 ms, and 10 were asked for. Marks
in the code gave 46 ms for reading `smaps`, whose kernel side visits every page, 2 for the rest of the
capture, 2 for the search for written pages, 6 for the destination and 2 to 6 for flush, vote and resume.

| Option | |
|---|---|
| Read `maps`, and take the flags from before the freeze | Would leave about 15 ms. But an `madvise` in between, such as `MADV_WIPEONFORK`, would be lost in silence. Not built |
| Read `smaps` beside the other steps | Saves a fifth at most. Not built |
| Protect whole huge pages | Kept. Pieces of 512 KiB had split them all. A rank on huge pages went from 34 to 39 ms down to 13 to 26, six moves each on a busy machine |

[The benchmarks](../docs/benchmarks.md) have the latest figures for all rows.

## Side effects

- A huge page that is protected in part, or written afterwards, is split. After an abort it stays so until
  the kernel joins it again.
- The test of a thousand moves failed with the new buffers, and an agent held 18 MB. It passes since the
  agent has `malloc` map large blocks and give them back.
