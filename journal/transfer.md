# The transfer as the unit of a move

[The manual](../docs/internals/transfers.md) says what is built.

## The problem

A drain of 128 ranks made 128 bookings, heartbeats, polls and votes, and took 16 s. The waits of one rank for another were flags in `Outgoing`, and the
simulator had its own shorter copy of them, which checked one wait of four. Ranks that had to commit together needed a second protocol on top of their votes
(companions), with a way to stop the job "should they be parted all the same".

## Options

| Design | For | Against |
|---|---|---|
| A new machine with its own vote | One class | A second copy of the vote, the only part of ferry whose safety is proved. The two would drift while both exist |
| Give `move::Source` a list of ranks | No new class | It has 17 steps. Per-rank waits and drops would have doubled it, and the agent would have had to change in the same commit |
| **A machine around one `move::Source`** | The vote, the witness, the timeouts and `commit.pml` stay as they are, to the letter | Eight events only pass through |

The third was built. It adds a roster, and the waits:

1. No rank stops before all have flushed.
2. Ranks with twins stop first, since they stop only at their next MPI call.
3. Nothing is read before all have stopped.
4. No rank is sent before what it shares with others.
5. The seal, which carries the ranks' fences, waits for both the copy and the one poll.
6. The consent waits for the destination's one Ready.

## Dropping out

All or nothing for a whole transfer would be simpler, but with `--independent-ranks` one rank with a socket would then keep 191 others on a failing node.
So a group may drop out until the consent, at either end.

- A drop is for good. Every message carries all that its sender knows of, and both ends take the union, so order and loss do not matter.
- The source's list is fixed by its consent. The destination aborts everything if it has dropped a group that the consent still names. Committing the
  rest would need the result to name its ranks on all three roads (direct, through the witness, through the root), for a window of one round trip.
- A dropped rank ends its attempt at once, and may join another transfer. The first design kept it back until the transfer was done. That cannot work under a drain, which freezes no
  rank until the failed one's next attempt has begun. So the witness no longer knows a vote by a rank. Each invitation names the source's oldest open transfer, and older votes go.
- Which ranks share a copy of their local files is known only when the destination has answered. The source then ties their groups. The destination needs no word of that, since the consent has the final list.
- A source that hears nothing asks the root. One rank in a later epoch shows the commit, and the first design ended the transfer on that. But its end lifts the lock fence, and another rank may not have its
  locks yet. So the source asks for one rank after another.

## The pool of streams

A rank's copy is a blocking conversation on 2 to 8 streams, and its Restorer waits in one call from the pre-copy to the image. 192 ranks had 576 connections.

| Design | For | Against |
|---|---|---|
| Frames of all ranks on every stream, sorted by a reader into a queue for each rank | Any number of ranks at once | One more copy of each byte, a thread on its way, and flow control of its own |
| The same, but the reader hands the stream to the rank for each frame | No copy | Two switches of thread for each frame. A rank that hangs in a file system blocks all behind it |
| **A rank takes a whole lane, and gives it back between two messages** | No copy and no thread on the way. With a lane for each rank, as up to one rank a CPU, nothing waits | A twin keeps its lane. A rank that fails breaks its lane, which must be dialled again |

Only the third was built. The destination confirms each return of a lane. Without that, a rank that failed there late would break the lane under the next rank.

4 ranks of 1.5 GB by stop-and-copy, in four alternating runs on 16 shared cores: the copy took 1.34 to 1.70 s before, and 1.16 to 1.41 s with the pool. The source's CPU time was 5.0 to 5.7 s, and 4.9 to 5.4 s.

## One survey, booking and poll

- The scan of all processes is an index, made when the first rank needs it. Each rank then looks only at the processes that the index names, and looks at them as they are now. So an obstacle that has passed refuses nothing.
- The destination measures its memory twice for a transfer, and subtracts each rank's share.
- One fence lists every holder with its files, and keeps each rank from the files of the others. Exempting the transfer's own ranks would be wrong, since they start one by one. Fencing a holder from its own files would
  refuse a rank that was frozen within a lock call. A rank that waits for a lock names its holder, so only that one stays.
- Such a fence still took N × N system calls on a node with N ranks. So the gate closes one range for 16 files or more.

## The cost

The ranks commit in one step. So once the first runs, the death of another's new process stops the job. That held for groups before, and now also holds for independent ranks that leave together.
The last look at all processes therefore comes after the slowest has published its files. And each rank is frozen for as long as the slowest.

## Results

Ranks of 1 MB with 26 neighbours. The figures before are from 32 idle cores. Those after are from 16 cores of a machine with a load of 35 to 65, so the times are upper bounds.

| Measure | Before | After | Target |
|---|---|---|---|
| Drain of 128 ranks | 16 s | 2.7 s, median of 5 | 2 s |
| Drain of 192 ranks | Fails | 3.2 s, median of 30, with no failed attempt | 3 s |
| Stall, 128 ranks | 1.8 to 2.4 s | 1.7 s | 0.4 s |
| The same with a lock each, on 4 nodes | No rank moves | 2.2 s, in one run | 0.6 s |
| 192 ranks with 4,096 descriptors | None moves | All, with 2,677 in use | All |
| The source's system calls for 4, 32, 64 and 128 ranks | 28,000; 2,480,000 for 64 | 19,500, 161,000, 320,000 and 644,000 | |
| 64 ranks against 4 | 88 times | 16.4 to 17.4 times | 16 |
| Control messages, 4 ranks of a job of 128 | 504 | 448 to 479 | Under 400 |

**The stall is far from its target, and has not been profiled.** Of 1.43 s in one run, the freeze took 0.14, the copy 0.37 and the resume phase 0.87. In that phase the ranks dial their 3,300 channels again through
the agent's one thread, while the source kills their copies. A first guess was that their calls to ranks that do not run yet cost the time, since those go to the source and are sent back. Taking such calls at the
destination (4c34dd56, removed in 4f655904) gave 0.87 and 0.95 s, against 0.90 and 0.93.

**The messages cannot reach their target by this change.** Each channel takes two markers, a hello and a welcome, which are counted as 416 for 4 ranks with 26 neighbours. Fewer need links between nodes in place of links between ranks.

## What was checked

| Check | Result |
|---|---|
| `spec/transfer.pml`: two groups, drops at both ends, old messages after new ones | Holds, in 14,849 states |
| `simulate transfers 0 50000`: 1 to 6 ranks; loss, repeats, cuts, pauses, lost nodes, ties, ranks that never flush, failures at each step | 15,784 committed whole, 8,067 in part, 24,925 aborted, and 1,224 stop the job: a process died within the commit, or a node was lost in the vote |
| The main simulator, with the same machines under real drains and channels | 12,000 seeds keep every promise |
| Messages without faults, 192 ranks against 1 | At most 4 more |
| 13 bugs planted in the machines, and 3 in the forming of groups | All caught; the last by seed 566 |

## On a machine of its own, at d7ff96c4

32 virtual EPYC cores, whose host was contended, so the times may be too high. Two runs of `bench/full-node --drains 4`, each as its median and its worst. Nothing has been tuned.

| Row | First run | Second run | Target |
|---|---|---|---|
| 128 ranks | 3.3 s (3.6) | 2.8 s (2.9) | 2 s |
| Their stall | 2.2 s (2.4) | 1.7 s (1.8) | 0.4 s |
| 192 ranks | 3.6 s (4.3) | 4.2 s (4.8) | 3 s |
| 192 ranks with 4,096 descriptors | All move | All move | All move |
| Control messages | 454 (467) | 454 (467) | Under 400 |
| A lock for each rank | Failed | Failed | 0.6 s |

In a further run of the last row, 37 of 128 moves aborted at `fs.pipe-user-pages-soft`, which its five stand-in nodes share. The benchmark also needs NumPy, which `make bench-programs` does not install.

`bench/run --short main`, three runs of three drains, alternating with 73ba6eef: 1.78 s of progress lost (worst 2.02) against 1.76 (worst 1.90), and a stall of 1.44 s against 1.41.
