# Telling a duplicate from a file of its own

## The problem

Parted ranks each take a copy of all local files, and each copy goes home. A file that one rank had renamed or removed came back from its sibling's copy, with status 0.
A store listed the last version that it had had under each name. That missed renames, older duplicates, and removals on the first node.
Two jobs from one node did the same to each other on a spare.

## Options

| Option | Fault |
|---|---|
| Drop a duplicate if a sibling has had the name and lacks it now | A sibling's new file of that name is lost |
| Drop it if a sibling has had that very version and lacks it now | After `mv a b`, a parting and `mv b a`, each copy drops the other's name, and the file is lost |
| Stamp each name with the move at which it was first seen, and give each copy its list of moves | Two ranks that leave for two nodes at once have no move in common |
| **Count how often each version of a name has come or gone; the higher count wins** | Chosen (`image/local/ledger.h`) |

An odd count means that the version is there. `a` goes 1, 2, 3 in the copy that renames it back, and stays at 2 in the other. Counts merge by their maximum, so the order of the copies does not matter.
A line has 20 bytes.

## The corners

- A pass counts what it has sent, not what it has listed. A rank that stays may remove a file in between, and the copy would take that for its own removal.
- A pass reads the ledger before it walks. Otherwise a file that another departure has just counted would be missing from the older walk, and count as removed.
- A later pass counts only the names that it has touched, so that the freeze does not hash and sort every name. It counts all again if another departure has added to the ledger meanwhile.
- The source keeps its counts in memory, since a full disk must not bar a drain. The first node's real paths have a ledger too, which later departures take along.
  If its last rank exits after removing a file, only that node knows, and its drain needs `--accept exited-files`.
- Before a job gives files their names on a foreign node, it writes what it has removed into the other jobs' stores there. A lock on each ledger orders two jobs that end at once.

## What went wrong

`Home.PartedCopiesGiveTheWorkersFilesInAnyOrder` brings three random copies home in a random order. The first plan lost a directory in seed 12: an older copy had removed it, and the latest, which had made it again, took it for unchanged.

## Hard links

A link that replaces an equal copy, or the reverse, changes no version. The copy's last node saw that by the inode, but after one more move nothing showed it, and the sibling's duplicate kept the name if it came home first.
So the ledger has a line for each regular file while it has several names (`merge/link-made-between-moves`, `merge/link-broken-between-moves`). A name that is linked to another equal file in place of the first still shows only on the last node.
The first attempt compared with the count of links on the first node. That failed at random, since a store on that node shares its inodes until it is removed.

`merge/parted-ranks-link-at-random` has once lost a link without a second move, and that cause is not known. It passed 5 runs in a row, and 11 other seeds with every time of modification made equal, which was a wrong guess at its race.
The order in which the two copies come home was a second wrong guess. A firewall held each copy back in turn, and the case's own seed passed in both orders: with the real times, with all times of a phase equal, and with all of them apart. It has not failed in 9 more runs of that seed, nor with 4 other seeds.

A third search failed too. A build of 702edff1, the commit that recorded the case, passed it 20 times of 20, and release 0.3.0 once. On c639e860 it passed six times with a clock that ticks at random between writes, and with four seeds that make more links.
`Home.PartedCopiesKeepTheLinksOfEqualFiles` does the same without a job, with only two texts and two times. It lost no link in 42,000 trees.
It did show that about one tree in 5,000 has a step that fails, so that the return plans again. A second plan cannot tell a file that lacks only its link from one that is done, which makes that the best guess at the cause. The four such trees that were found came home right.

That guess was then tested by making a fifth of the first plan's steps fail, in 104 runs of 25 trees. Seed 750 lost a link, with the right contents and no error. The second plan now links anew every file to which the first was to give one of several names, and the same runs lose none. The test keeps that seed with its failures.
With and without the fix, seed 66 kept both versions of one file as a conflict. A return that is killed and repeated does not know its first plan, so it may still miss such a link.
