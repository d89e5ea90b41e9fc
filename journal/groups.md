# A group stays together

## The problem

Ranks on one node can share a file, a cache or a lock there, and a move that parts them gives each a copy of its own. ferry
tried to see who shared what. A drain sent all ranks to one node if one had written to a local disk (`with_local_files`). If a
destination refused a rank, the source searched the text of the refusal for `local-sharing`, and then retried the sharers
together (`on_local_sharing`).

That cannot be made exact, since two ranks may first meet in a file after the move. The reproducers `local-file-shared-later`,
`temporary-only-tested-parted` and `fifo-on-server-parted` each showed a wrong result or a hang.

## The rule

The ranks that began on one node go to other disks together, whatever they have done. The user lifts the rule with
`--independent-ranks` or `--accept local-sharing`. Placement applies it, so every kind of order meets it before a move begins. It marks
the moves of a group as inseparable, and `MoveGroup` makes them stop, commit and fail as one.

## When is parting free?

Tests and demonstrations move single ranks between stand-in nodes, which is safe because those see the same files.

| Way to tell | Result |
|---|---|
| The job was started with `--local` | Wrong for an `--agent-prefix` that mounts a disk, and refuses agents in network namespaces that share everything. Not built |
| Equal host names or addresses | The same two faults. Not built |
| Equal boot id and mount namespace | Exact, but nodes in network namespaces have copies of the mount namespace, so most fault tests would need the declaration. Not enough alone |
| Equal boot id and equal mounts | Two agents in one namespace read the table at different times, and a mount in between would make them differ. Not enough alone |
| Equal boot id, and either of the last two | Chosen |

The digest has each mount's point, device and root, without the kernel's own file systems, which differ with the network namespace.
An agent reads the table again only when `poll` says that it has changed. Of about 700 system tests of moves and drains that were then run, only three
that move one of two ranks to other disks needed a change, and those of file servers, whose nodes each have their own mount.

## What the first design missed

- **A group can be spread without a declaration,** over stand-in nodes. If one part then left for another host, the parting would be real.
  So placement looks where the group's other ranks are, and refuses while some are on the source's disks. Parts on other disks were parted by consent, and bar nothing.
- **A store is private to its node.** Two agents on one machine share every disk, but not a group's store. Review found this; a rank's report now says whether it has one.
- **The answer can be older than the node.** A rank may arrive while the root is asked. The task compares its request with the node again, and asks anew. Without that check the simulator parts a group at seed 2,390.
- **Who pays for a failure.** The other ranks of a group were aborted as if by a passing obstacle, and would have given up after five tries while the rank at fault went from node to node.
  They now pay nothing. But the first to fail may be another rank each time, so the group shares its counters, and stalls the job four times at most.
- **Half a group can be under way** to a node with the same disks when the other half finds room only on another host. The waiting half first let the others freeze, which could leave the node half empty.
  Holding their freeze would have made each wait for the other. The drain now calls them off, and places the group again.

## What it costs

A drain needs one node with room for each group. The launcher and `ferry status` say when only parting would fit. The launcher has no reports yet, so it
judges by the slots alone, and says nothing for `--local`. A group needs the memory for all its copies at once, where separable ranks can take turns.
