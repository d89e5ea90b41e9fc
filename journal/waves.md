# Waves

## The problem

A drain of a full node lost 0.79 T as root and 1.7 T as an ordinary user, where T is the wire's time for the node's memory. A plain copy cannot lose less than T.
Replay sends every byte from the core of a running rank, and its computed floor is 0.26 T. The goal is 0.20 T.

On the row `full`, 15 ranks together write 17 GB/s, but one writes 1.2 GB/s, and the link carries 3. So a few ranks at a time can be sent while they run.

## The shape of the waves

| Design | Booking for all before the first wave | Sizes from measurements | The rest at once | Verdict |
|---|---|---|---|---|
| An order for each wave, as in the first rough patch | No | Yes | A new transfer | A refusal comes halfway |
| All waves start as transfers, and wait for their turn | Yes | Only by freezing several transfers together | Up to 16 transfers | On paper only: every survey and handshake comes before any core is free |
| One transfer with several votes | Yes | Yes | The last vote | On paper only: it changes the vote and its model |
| **One transfer of all, which releases each wave** | Yes | Yes | That transfer, which is prepared already | Built |

The design that was built changes no message of the vote. It prepares each rank twice, but the second time is on freed cores, beside the wave before.
It also lets the drain choose waves late, when the link has been measured and every rank has been inspected.

The first transfer releases a rank without telling the destination. The wave's Prepare takes the booking over, so nobody else can take the slot in between.
That fails only if the wave needs over 0.5 s to be inspected, and for the last wave, whose release ends the first transfer.

## Wrong guesses

- A refusal of a wave was first passed on as "called off with the others", so that one transfer of all could find the true reason. That also dropped the rule that
  no rank freezes while another may have to stay. The simulator found it in seed 2,433.
- The differential fuzzer got two idle ranks for its waves, and 28 of 32 programs then differed. All of those differences were numbers of descriptors, since a rank's links close in a move.
  Under `--method waves` it now leaves those numbers out.
- The first fault tests judged the placement right after the drain. A root that had been cut off had not caught up by then, so they now wait for it.

## The local files of a parted group

| Design | Verdict |
|---|---|
| A store for each wave, as for `--independent-ranks` | The group would have several writable copies of each file for the rest of the job |
| The files go with the last wave, and the early ranks wait for them | Any log ends the waves. Lines that were synced on the destination would have no record |
| One store, and a whole pass in each wave's freeze | Each freeze walks all files. A pass also sends a file again if its time of change is too near the last walk, and would then cut off the lines that a moved rank has appended |
| **One store. The first wave takes all, and each later wave only what its ranks have open for writing** | Built |

The gate lets a rank change no other file, so the last design is exact, and a later freeze costs no walk. The files that each rank writes are listed at the first wave, since a rank may close one before its own.
A later wave uses the ordinary steps of a pass, so the store's record of each original stays true, and the file goes home without a conflict.

On the way back a rank gets no store. Its files are written over their originals in place, and it gets the mounts, inode numbers and listing order that the group had at the first wave.
An ordinary move back would have made a second copy beside the one that the other ranks still use.

Two small differences remain. A rank's deleted files get their inode numbers at its own arrival, and ranks of earlier waves do not learn them. If such an inode is used again, two ranks can see different numbers for the new file.
And if a signal kills a rank on the source between two waves, and the job goes on, what it wrote since the first wave stays on the source until the files go home.

## Forward or back

A group behind a gate cannot stay parted, so a cancel or a timeout first sends the remaining ranks. That costs at most one plain copy. The way back costs the copy of those that have left, and gains nothing.
It is taken if the destination refuses, or after two failed attempts, since an obstacle may be one that passes only when the gate opens.

## The trade-off: a destination that dies

With one commit, a destination that dies during the copy costs one attempt. In waves it ends the job from the first commit on.
The job would have depended on that node from the end of the drain in any case, so waves add only the time between their first commit and that of a plain copy, which is less than T.

These figures are computed. For T = 15 s and a node that fails once in five years, that is a chance of one in ten million for each drain. At stake is a job of nine days, so the expected cost is 0.07 s, against the 12 s that waves save.
A spare that the load itself breaks is worse than that average. It would have to die in the copy of one drain in 65,000 to cancel the gain, and a spare that has never been loaded may well do so.
So the destination passes its probe, books all memory, and takes and rebuilds one whole rank before anything depends on it. A site that distrusts its spares gives `--method pre-copy` or `stop-and-copy` in a site file.
