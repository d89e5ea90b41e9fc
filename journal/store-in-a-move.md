# The store within a move

## The problem

ferry took along the local files that its wrappers had seen a rank write, compared the rest, and merged them into the destination's tree.
That rested on three guesses: what a rank has touched, what it will touch, and which of the destination's files stand for its own.
About half of the known wrong results came from them, and each fix only moved the line between a silent error and a false refusal.
Now the user's local files travel whole, into a private store. This page is about how that fits into a move, which is one rank's.

## Decisions

**One rank's stream carries the files.** The moves of a `MoveGroup` whose ranks see the same files share a `LocalTransfer`. The first to have its streams
sends the first pass, and the first to be captured sends the last. The others wait at the source, on the event loop. If they waited at the destination, a thread of each
would block on a stream that is not its own. A transfer of its own for the group would be cleaner, but needs its own tickets, heartbeat and deadlines.

**The key is the store, not the group.** Two parted ranks of one group can meet on a node with different copies, and ranks that are declared independent still
share their first node's disk. Ranks that share a copy commit together.

**The destination says whether a copy is needed,** in `Prepared`, from the two lists of mounts. Stand-in nodes so walk nothing and wait for nobody.

**The last pass is acknowledged.** Otherwise another rank's image could overtake it, and that rank would open outdated files. The sync follows the memory's copy, and precedes `Ready`.

**A store goes when no rank needs it.** `LocalStores` counts an exited rank until a later pass has taken its changes. A store that only exited ranks have changed
refuses the drain under `exited-files`. It could be sent on by itself, but no rank's move would carry it.

**The order of a listing is replayed.** ext4 lists by a hash with a seed for each disk. A linear directory would keep the order, but ext4 indexes any that outgrows a block,
and no call clears that. So the destination writes the hashes of the names in their order beside the notes, and `readdir` sorts by them. A second move
composes that with the walk's raw order. Before a move the wrapper does nothing.

**The forecast skips what may travel.** Only the walk knows whether a file is in the copy, and `Prepare` comes first. The source marks each open file below a directory
that the user owns or may write. The destination checks those in the freeze, and all others at once.

## What it gained

| | Before | After |
|---|---|---|
| Lines in `files`, `guest` and `file_ids`, with the day's additions for file servers and owners | 15,568 | 9,999 |
| Cases that left `open-bugs` with this change | | 30 |

Neither the store nor the deletion was measured alone: the old way and the new never ran together.

## What failed, and wrong guesses

- The first pass looked for shared mappings only in the ranks that were already prepared. A file that a slower neighbour wrote through a mapping then counted as unchanged, and arrived outdated.
  No reproducer saw that. The recorder of promises did, in two jobs of two.
- The forecast first took only the user's own files for travelling. Input that root had staged in the working directory was refused as missing.
- A directory with mode 711 was left out of the copy in silence, and the rank died of `ENOENT`. It is refused now.
- One table from the walk was not enough for the ranks to agree. A rank's deleted file gets a rule in that rank alone. On ext4 the next new file takes that inode,
  and two neighbours saw two numbers for it. The generated test found it. The ranks now exchange such rules at the commit.
- The generated test also opened a file, linked it and removed the first name. That was refused, as it always had been. The walk has the other name, so it moves now.
- The keeper could not reach its scratch directory once the store covered `/tmp`. It keeps a descriptor of the host's root. Where `/tmp` is a bind mount from the scratch disk,
  its rename into the store still failed with `EXDEV`, until both paths led through one mount.
- The store's thread starts after the commit. When the test of failing calls let a call fail there, the agent died with the rank.
- A drain removed the unchanged store of an exited rank on its worker, and told the loop afterwards. If the job ended in between, the return home missed that store and gave 125. The loop decides now.
- A copy has its mode before the ranks reopen it, so a file that was open for writing and then made read-only refused the move. The generated test found it.
- A dry run first checked no room, since only a real pass made a store.

## What is left

- The first pass cannot be cut short for a deadline, and is not repeated after a long pre-copy.
- A dry run does not find that a copy cannot have its file's group or attributes.
- A closed file is not checked against the mappings of processes outside the job. That check would let any other job in the same directory bar a drain.
- A store that arrives changes its root's time of modification, which ranks on the real paths see. Only the root's owner could set it back.

## A destination whose agent is killed

Its unfinished stores stayed until the node's next arrival or `ferry recover`, and a spare that is never used again has neither. The keeper of the arriving rank outlives the agent, and already removes that rank's `TMPDIR`.
It is now told of each store before that is made, and removes those that still have the unfinished mark once their lock is free. An agent that lives releases the keeper first, or the keeper would wait for that lock.
The keeper must unmount its own view first, since the kernel removes no name that has a mount in the caller's namespace.

A process of its own for each arrival would need no unmounting, but would add a spawn, and one more thing that can fail, to each move. If the keeper is killed too, the next arrival still does the work.
