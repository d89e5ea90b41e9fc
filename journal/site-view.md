# What an administrator sees

## The problem

Root's `ferry status` on a login node said that no job was running. For a drain that Slurm had started, the status said "time to drain 0.2 s" during a capped drain of 13 s, and showed no bytes or rate.

## All users' jobs

| Option | Result |
|---|---|
| Root reads each user's contact files and keys | Fails where NFS squashes root, and makes root parse and trust users' files. Not built |
| Root starts `ferry status --here` on every node | Needs ssh as root, or steps in other users' allocations, and sees no job as a whole. Not built |
| **Root runs the command as each user, and reads a summary** | Chosen. The summary is escaped before it is printed, and each user has a minute |

The price is that root must guess each user's `$FERRY_HOME`. A job that Slurm lists and that is not found shows as unknown.

## Progress

The figures ride on the node's report, so status, JSON and metrics have one source. A report that changes has to go to the root, so a reading is kept for half a second.

## The forecast

A dry run does not sample which pages change, so it cannot know what pre-copy or replay would save. It gives the stall of sending all memory in the freeze, and calls that an upper estimate. Its accuracy was not measured.

## Advice in refusals

A rank with a connection and a listener was told to give `--accept connections`, and was then refused for the listener. To reorder the checks would mend only that pair.
So an inspection that ends in a loss is repeated as if the loss were accepted, until it passes or meets an obstacle that no option lifts. A refused rank costs one more inspection for each loss. What the destination or the freeze refuses can still follow advice.
