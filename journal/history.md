# Where the history lives

The history has to outlive the drained source, which is switched off, and the root, which can be
replaced. And a move may cause only 32 control messages beside those of its channels.

| Option | Verdict |
|---|---|
| A file on each agent | Goes with the node, or needs a shared file system |
| At the launcher | A detached job has none |
| In each node's report to the root | Every change would send the node's whole history again, and a new root has no reports of nodes that are gone |
| Sent to three keepers | Six messages for each drain, and a protocol to replace a keeper |
| **On the tree's heartbeats, to everyone** | No message, and any agent can answer |

Only the last was built; the others were reasoned about. Its price is bytes: every node gets every event,
and keeps 2,000.

The first sketch gave each edge a cursor into the sender's log, as the tree's table has. But a child that
changes its parent would then send all 2,000 events, and get them back, at the very moment when the tree
is mending. So neighbours compare a digest of 8 bytes, and exchange a serial number for each origin only
when it differs. An event is taken only if it is the next of its origin, which makes any stale or
repeated gossip harmless.

A node does not count as drained until its parent has its events. An event can still be lost if its node
dies within a heartbeat of it. A move whose source dies has no event: the job's last error names it.

The launcher is a member of the tree, so it learns the events too. That gave the event log for nothing,
and a voice to agents whose standard error is `/dev/null`.

The trace was opened in Perfetto 52: each node is a group, each rank a track, and committed and aborted
moves show their phases. Perfetto puts its own track number behind each name, so "rank 0 3" is rank 0.

# SIGTERM

An agent cannot tell from the signal whether its node is wanted back or the job is being ended. Asking
Slurm would cover only Slurm. So each agent closes its node at once and waits 0.3 s before it moves
anything. If all were signalled there is nowhere to go, and the root, which sees that in its own table,
ends the job. If the drain fails the ranks run on and it is tried again: exiting would lose the job for
certain, and whoever sent the signal still has SIGKILL.
