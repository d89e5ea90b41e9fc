# Ranks that share files on their node's disk

What this page says about files on a node's own disk has been replaced: see [store-in-a-move.md](store-in-a-move.md).

## The problem

Quantum ESPRESSO's `ph.x -nk 2` runs on one node with a local working directory, and fails on two. Two moves of a single rank each ended it,
with no refusal ([applications.md](applications.md)). `strace` shows why, in a run of 1.4 s:

| At | Rank 0 | Rank 2 |
|---|---|---|
| 0 ms | Makes `out/_ph0` | Finds it with `stat` |
| 38 ms | | Reads the input `out/silicon.save/charge-density.dat` |
| 50 ms | Writes `out/_ph0/silicon.save/charge-density.dat` | |
| 597 ms | | Opens that file, with no `stat` before it |

Drains had passed, but by luck. Each rank was placed and committed by itself. Where no node was empty, placement spread the ranks on purpose.
A rank could also run a moment before its neighbour's files had their names.

## Options for a single move

Only reasoned about, but for the last.

| Option | |
|---|---|
| Refuse if a neighbour has written anything, or anything in a common directory | Stops every program that writes `out/RANK`, and `ph.x` without pools |
| Carry copies of the neighbours' closed files | Multiplies the freeze by the ranks on a node. If the writer changes a file later, a loud failure becomes a silent wrong result |
| Fetch a missing file from the other nodes at the open | Python fails hundreds of opens at each import, and a file that exists may be out of date too. That is a network file system, and users have one |
| **Note what a rank reads of others' files, and refuse on that evidence** | Kept |

The library notes a read only if the file is the user's, has changed since the rank started, and is not among the rank's own writes. So
input and libraries cost one `fstat`. A file that carries one message is gone before a move looks, so removed paths are noted too. Both
kinds have a hash table of 256 slots, since nothing else would remove them.

That evidence comes at 597 ms, which leaves two fifths of the run open. The only earlier sign is the name: rank 2 has read a file, and rank 0 writes
its next version. On the name alone this would stop OpenFOAM, where every rank reads and writes a `U`, and `pw.x`, which copies the
pseudopotential that all ranks have read. So the reader must have opened its input for writing too, must have written no file of that name, and must
have noted a directory above the new file. It is a heuristic. Where it errs, a single move is refused and a drain still works.

## Drains

A drain cannot wait for evidence, so it assumes sharing whenever a rank has written to the local disk: one destination if one has room, and no rank runs
until all files are there. The wait is at the source, before the vote, where any move can still abort. A wait after the commit would have had to last
for a whole copy. The destination then [commits them in one step](commit.md#groups).

The job stands still until its last rank runs anyway. A group in which no move brings files does not wait at all.

Without evidence, one rank's failure does not hold back the others: a node that is about to lose power should shed what it can. A rank that
follows later prefers the same destination. With evidence, all fail together and are retried together. They also all stop before any is read,
or two writers of one log would bring two versions of it.

Two traps. A rank that is packed for its move makes other ranks' lock fences wait, so a move that waited for such a rank would deadlock. Hence two
waits: all have sent, and then all are ready. And only the destination knows whether it sees the source's directory, as stand-in nodes and containers do.
So the source lists the evidence and the destination judges it.

## A directory that another rank has made

Rank 0 makes `out`, and after a barrier the others write into it without a look. A rank that moved in between failed.

| Option | |
|---|---|
| Refuse | Nearly every program has a directory that only rank 0 uses |
| Make the neighbours' directories at the destination | A program that writes `restart.tmp` and renames it finds the empty copy when it comes to that node, and its `mkdir` fails |
| Make any missing parent after a move | Changes the result of a program that probes by trying |
| **Carry notes of them, and make one just before the rank creates something in it** | Kept. It only turns a failure into what would have happened at the source |

It costs a moved rank one `faccessat` for each file that it creates. A move in the microseconds between that call and the creation is not covered.

## The warning

Up to four moves in five warned that the destination lacked a neighbour's output, as the only hint of the first problem. It now leaves out what the node's
ranks have written, or had written before they left. What remains is what no rank would bring: input that was staged on one node only, and output of exited ranks and static helpers.
