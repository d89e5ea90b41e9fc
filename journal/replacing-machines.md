# Another machine takes a node's place

## The problem

A cloud that reclaims a machine gives back another, with a new name and address. ferry could take back only a machine with the old address, so each reclaim used up a spare for good.
The list of nodes was fixed in the spec, of which every agent, the launcher, the watch and each contact file has a copy. About 200 places in `src` read it.

## A node's number is a place

| Option | Verdict |
|---|---|
| Add a node with a new number, and retire the old one | The number of nodes sizes the tree, the directory's shards, the polls for locks and every view. All would have to grow, and a long job on spot machines would carry hundreds of dead numbers. Not built |
| Keep the old name as an alias, and change only the address | The least code. But `ferry status` would name a machine that belongs to somebody else, and Slurm's states go by the true name. Not built |
| Keep the number, and change `spec.nodes[number]` in every copy | Chosen. Nearly all readers hold a reference to the spec and needed no edit. The mesh, the path finder, the service for local files and the contact file had copies, and are told |

The change spreads in a ledger beside the tree's facts. The facts ride whole on every heartbeat. A third of 1,000 nodes replaced would have added about 30 KB to each, by arithmetic,
so the ledger sends only what a neighbour has not acknowledged. At rest it adds 36 bytes to a heartbeat.

## Refusing the old machine

The list of replaced agents was not enough. It names incarnations, and a root may never have heard of the agent of a node that left before its time. A standing agent on the old machine could also take
an offer from a root that has missed the news. So an incarnation now has its machine's generation in its top 16 bits, and a member refuses all lower ones. No message had to grow.
The simulator shows that the rule is needed: with only the list, a planted bug, a node listens to a replaced machine.

A member that has not heard of a replacement accepts the new agent, since it refuses only lower generations. Refusing every other one would have made the new agent kill its ranks.

The job's key is not changed. The old machine may keep a copy, with which its user can still give commands.

## The order of the steps

The agent starts first, on a free port, and must answer there. Only then is the root asked. A wrong name or a failed login thus changes nothing, and the new machine need not have the old port free.
The root decides because it also places ranks: it agrees only if every rank is accounted for elsewhere and no move goes there.

Two roots can give one place to two machines only if one of them has just been cut off. Its machine can have had no rank, so the later replacement wins, by the commands' clocks.

## Local files

A store names its first node. If that was replaced, the files could go to three places.

- The old machine, if it answers. That would start an agent with the job's key on a machine that has left.
- The node that holds the store, as for a node that is gone. After a roll every group is on another group's first node, so two sets of files with the same names would meet.
- The successor. Chosen: each group has a node of its own again, and it is treated as a first node whose disk was wiped.

## Under Slurm

The terms of a second allocation were read from the watch's environment. `ferry replace` and `ferry roll` run outside the allocation, so the launch now notes them in the spec.
A request for any node excludes the job's other nodes but not the old one. If that comes back first, it gets the allocation and simply rejoins.
The default of 10 minutes is a judgement of how long a server takes to reboot, and was not measured.

## What was found on the way

The launcher reports the death of an agent that it has started, and the root applies that to the node's latest incarnation. A replaced stand-in exits just as its successor joins, so the successor
could have been taken for dead at its first silence. That was seen by reading. Such reports now count only for a node's first machine.
