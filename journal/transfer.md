# The transfer: its model and state machines

**State.** `spec/transfer.pml`, `src/protocol/transfer` and `simulate transfers` exist. The agent does not drive these machines yet: it still runs a
`move::Source` for each rank, held together by `MoveGroup` and the flags of `Outgoing`.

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
4. The seal, which carries the ranks' fences, waits for both the copy and the one poll.
5. The consent waits for the destination's one Ready.

## Dropping out

All or nothing for a whole transfer would be simpler, but with `--independent-ranks` one rank with a socket would then keep 191 others on a failing node.
So a group may drop out until the consent, at either end.

- A drop is for good. Every message carries all that its sender knows of, and both ends take the union, so order and loss do not matter.
- The source's list is fixed by its consent. The destination aborts everything if it has dropped a group that the consent still names. Committing the
  rest would need the result to name its ranks on all three roads (direct, through the witness, through the root), for a window of one round trip.
- A dropped rank runs on at once, but is not tried again until the transfer is done. The witness keeps one vote for each rank and knows a transfer by its first,
  so a second transfer of that rank could displace the first's vote. That is safe, but would leave the source in doubt for longer. It also gathers the retries into one stall.
- The root is asked about a rank that the consent names. The first rank of the transfer may have dropped out, and its epoch would never rise.

## What was checked

| Check | Result |
|---|---|
| `spec/transfer.pml`: two groups, drops at both ends, old messages after new ones | Holds, in 14,849 states |
| `simulate transfers 0 50000`: 1 to 6 ranks; loss, repeats, cuts, pauses, lost nodes, ranks that never flush, failures at each step | 5 s. 18,448 committed whole, 10,871 in part, 20,457 aborted, and 224 stop the job: the destination failed within the commit, or a node was lost in the vote |
| Messages without faults, 192 ranks against 1 | At most 4 more |
| 4 bugs planted in the model, 10 in the machines | All caught; the last by seed 914 |

The trial has mock ranks without channels, and no drain above it. The flush of several ranks at once is checked by the main simulator, through the per-rank machines.
