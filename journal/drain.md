# The drain

**Problem.** One command must empty a node, stall the job once, and succeed only when the node may lose
power, while other commands and faults get in its way.

## Decisions

The alternatives here were reasoned about, not built.

| Question | Chosen | Instead of |
|---|---|---|
| Who runs a drain | The source's agent | The command, which dies with a terminal; the root, which can change in mid-drain |
| Who gives out slots | Each destination. The root's survey only advises | A table at the root, which would have to survive the root |
| When ranks freeze | Together, once all are prepared, but none waits over 5 s | Each when ready, which stalls the job once a rank; strictly together, which lets one slow destination hold up all |
| A rank arriving at a node being drained | It is turned back unless it has committed | Letting it finish and moving it again: two copies, and a wait without bound |
| A vote that the node witnesses | It resigns, and the source invites another | Waiting for the end of somebody else's copy |
| Ranks that exited on the node | Their reports and untaken output go to a node that runs ranks | Waiting for the launcher, which may be detached for days |
| A swap between full nodes | Refused, for lack of room | Lending the slot of a leaving rank, whose move may abort |

## Messages

The limit is 4 for each channel plus 32. Markers, hellos and welcomes take the 4. The three parties take
15, and the directory 3. The rest goes to the root and back, at 2 a hop: the survey, the report of the
arrival, and the report of the departure.

I first took those three for 2 messages each. On 104 nodes, two hops deep, they took 12, and a move 30 in
all; three hops would have made 36. Now a source deeper than two hops leaves its report to the next
heartbeat, and `ferry move` hands its own survey to the source, which had asked for a second. The
bound then holds to three hops, which is 14,000 nodes in a balanced tree.

## Measured

On one shared 32-core machine at a load of 40 or more, over loopback, once each. `make bench` has the
figures to quote.

| What | Result |
|---|---|
| 1,015 moves of 2 MB ranks, four at a time | Frozen 21 ms at the median, 57 ms at the 99th percentile |
| Its phases, medians in ms | prepare 20 (the rank runs), flush 1.3, freeze 6.2, copy 8.8, commit 0.6, resume 3.8 |
| Median step after 7, 255, 511, 767 and 1,015 moves | 84, 82, 83, 324 and 75 µs. I put the fourth down to the machine's load, but did not check |
| An agent's memory at those times | 8.5, 13.3, 13.9, 14.0 and 14.0 MB, with 18 descriptors throughout; a rank's 2.06 to 2.10 MB |
| 4 ranks of 1.5 GB | Drained in 1.49 s, frozen for 1.34 s, of which 1.26 s is the copy |
| Destination killed in mid-copy | The job steps again after 10 ms |
| Destination paused in mid-copy | After 2.46 s |
| 90 s of four random operators, with random nodes paused for up to 4 s | 368 commits, 291 aborts, 146 refusals; the undisturbed output |

## Wrong at first

- An agent that had itself been paused woke to find its destination "silent". A move's clock now stands
  still for as long as its agent does. The first version woke only at deadlines, and would have missed
  pauses just over the limit.
- A destination that fails in mid-copy cancels its streams before it can say why, so the user would have
  read "connection reset" for a full disk. The source now waits up to 0.2 s for the reason, but only
  while the pulse shows that the destination lives.
- Signals were first carried as a list of those held at the source, which loses or doubles one that comes
  during the vote. The rank now carries its place in the job's log of signals.
- I took a refusal that concerns the rank itself for final. A test failed once under load, and 398 runs
  then gave one more failure: Open MPI holds a UDP socket for a moment inside `MPI_Init`. Any program
  may do the like, so such a rank is now tried five times in about 2 s, and a lasting refusal takes that long.
