# The first node's disk carries the proof

## The problem

Many open bugs had one cause. ferry had to know whether a first node's disk was the one that the files had left, or the one that had taken a kept copy. It guessed that from the root's inode and time of birth, from the times of directories, and from whether the node's agent was the job's first.
An old image has the same inode. A sound disk has a new agent after each reboot. Two fixes of [one bug](bugs/booting-node-counts-as-gone.md) had been undone, since a sound disk and one that had lost writes looked alike and needed opposite results.

## The decision

The disk says it. A mark is written after a `syncfs`, so whatever has the mark has the files. [The manual](../docs/internals/seals.md) has the rules.

| Option | Verdict |
|---|---|
| An extended attribute of the root | Not built. A user cannot set one on `/tmp`, and attributes travel and are merged |
| An empty directory | Not built. Releases 0.2.0 and 0.3.0 take any directory with the prefix for a store |
| A symbolic link | Not built. One that dangles fails `cp -L` and `scp -r` in the job's script |
| A flag in the store's record | Not built. It says that the disk was sound at the drain, and nothing of the disk that is there now |
| A regular file with a store's prefix | Chosen. Every walk and the ranks' listings already skip such names |

Each use of a mark only ever narrows a doubt. Without a mark, ferry does what it did for a node with a new agent, or is louder.

## What a seal is not trusted for

The plan was to treat a sealed disk as one that had never left the job's hands, and to delete the rules for a new agent. That would be wrong: an epilog's `rm -rf /scratch/*` spares a name that begins with a dot, so a sealed disk can have lost every file.
Missing files therefore still come back to a node with a new agent. The seal decides only about a file that is there and has changed: before its last renewal, or after.

The first draft of the receipt had the same hole, and had dropped the check for a root that a boot has emptied. `returns/kept-copy-in-doubt-stays` removes only the visible entries, and showed that on reading. The receipt now has its boot and its time, and that check uses them.

The guesses from times stay for a disk that has taken no receipt: one that was full, or whose copy release 0.3.0 has kept.

## Renewal

| Option | Verdict |
|---|---|
| Any job's seal counts for all | Wrong. A reboot and a prolog may lie between the two drains |
| The agent locks its seal, and others renew those that are locked | Not built. The descriptor would keep a drained node's disk from being unmounted |
| A seal is valid for some seconds ahead | Not built. A prolog that runs at once after a kill would get the name with status 0 |
| A drain renews the seals of agents that still live, found by a process mark; a node with staying ranks renews its own each second | Chosen. A drained node writes nothing more |

**What is left, and why.** A staying rank's write in the last second before a kill has a time after the last renewal. So has a prolog's. A killed process can note nothing, and the disk records no writer, so the two histories leave the same traces.
One needs the node's file, and the other the job's. Both versions stay, the node's has the name, and the status is not 0 (`returns/staying-ranks-last-write`). The same holds for a file that a process outside the job has mapped, and stores to without changing its times: a bad block leaves the same traces.
A second reader (a model) has checked both arguments, and they hold. A shorter renewal would narrow the first window, and none can close it.

## The bar

A first design had every seal bar every launch, unless a record explained it. That was not built. Each launch would search each first node's disks, which may hang. A seal whose job runs under another `$FERRY_HOME`, or whose node was silent with nothing outdated, would refuse sound launches.
So the record still bars, and a node is asked for its seal only where the record cannot decide: one that had no agent at the job's end, and one that was replaced. A record that cannot be read refuses the launch.

A launch whose `$FERRY_HOME` had never had the record, or had lost it, was not barred at first. It now reads the seals in a few local directories while the agents are reserved, and gives up on a disk that hangs (`returns/rerun-with-another-home`).
The seal has the id of the directory of records, so a missing record means "closed" if the ids are equal, and "unknown" if not. A note for each closed job was rejected, since every path that forgot to write one would bar healthy launches.
An unknown seal bars only a job with one of the same directories, and only if its agent has left the node. Otherwise a job on a node that was handed back could be refused for an unrelated one that still runs.
A disk that took no seal, and a `$FERRY_HOME` without the record, are exactly what a node looks like that has never had the job. That is a limit.

## A seal that nothing removes

If a first node is off at the job's end and the group has changed nothing, no file there can be outdated. So the copy and the record go, as they did before there were seals, and no return ever reaches that node.
Its seal stayed, one for each such job and root. To keep the record for the seal's sake would make each such job ask for `ferry recover`.
The next launch on that node now removes it, since the id in the seal shows that its record was closed. A second reader (a model) found this with `returns/seal-stays-on-node-that-was-off`.

A drain also discards the unchanged copy of ranks that have exited, so that has no return either. The short audit found such a seal in `fringes`: in 41 of 96 runs under load, and in none of 204 since. The first guess was a seal that was written after its removal, but the logs had no return for that group at all.
The holder now tells the first node, which removes its seals once all ranks that have left it are accounted for (`returns/seal-of-discarded-copy`). To decide this at the root was rejected, since a holder's report can be older than its discard.
The message is sent once, so the seal waits for the next launch if the first node is off or has just left the job.

That message used to leave before the discard was on record. A holder that lost power in between kept a copy whose return found no seal (`returns/seal-outlasts-unlogged-discard`). It now follows the discard.

A dry run shared that code, so it discarded such a copy too. It often ended before the discard did, and then nobody sent the message. The short audit found the seal once, at load 120.
The first guess was a copy that had been lost, since its rank had exited while a move prepared it. But with a written or a removed file, that order of events makes the dry run exit 1, and the change comes home.
A dry run now discards nothing (`returns/dry-run-beside-unchanged-copy`). To make it wait for the discard was rejected, since a dry run should leave the node as it is.
The removal also ran on another thread than the sealing, so a slow one could take the seal of ranks that had left later. A sealing now cancels any removal that has not begun, and both hold one lock. That race was found by reading, and has no test.

## A copy that stays is inert

- A name on the holder led into a settled store if there was no room for a copy. Output now never does. To leave out only the large file was considered: the store's mark says that all its files have had their names, so a later `--gone` would have removed the only version. The whole store waits instead, with status 125.
  Unchanged input may still be a link. The first node has it, and to refuse would fail each job whose input takes a third of the spare's disk.
- A later job's store lists the receipts that its root had. To let them travel as files would have been shorter, but a receipt that was dropped meanwhile would come back to a sound disk, and stay.
- Two kept copies on an empty disk have no right order. The order by start is the bug. The order by receipt was not built, since it fails if the job with the duplicate ends last. So a return notes what it has merely restored, and another job's copy may replace a version that its own ledger has given up.
- A holder's own files come first. The seal could show that they are away, but only the record shows whether they can still come in this round, so the command asks such a holder twice.

## Formats

`Summary` and `Whereabouts` are on disks in the positional codec, so neither got a field. An empty boot id in the whereabouts says that the disk has taken a receipt. The logs and records have new keys with defaults.
Three archives that release 0.3.0 has made, and two of 0.2.0, are brought home in `returns/*-of-0.3`, `returns/stores-of-old-release` and `returns/old-store-on-one-of-two-disks`.
