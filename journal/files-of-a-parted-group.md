# The files of a parted group

## The problem

A later wave wrote from the network into a store that was already committed, and the way back wrote into the originals. A stop, a cut or a loss of power in those seconds left a mix of two versions under a real name.
Both ways also demanded each file under its old name, and one failed wave barred all later ones.

## How to write a file that ranks know

| Option | Verdict |
|---|---|
| Stage a whole new file, and rename it | The inode changes. Ranks of earlier waves have the old one in their tables, so two ranks would see different numbers. Hard links and a script's descriptor would be lost too |
| Write in place, and record the unfinished files | The old version is gone, and it is the only whole one if the source dies |
| Record the way back as an early copy | It serves only a first node, and not a store |
| **Spool the changes. Then give the name to a synced copy of the old version, write in place, and take the name back** | Chosen, for both ways |

A stream that breaks now changes nothing, so a later wave can be repeated. The destination says how many waves it has stored, and the source goes back to its earlier state if that is one less.

The way back writes only when its commit is granted, and keeps the copy of the old version until the rank runs. An abort in between gives that copy the name again, so the store's record of the original stays true.
No early copy goes while a group is parted, since it would write the same originals.

## What it costs

The changed blocks are written twice, and each changed file is copied and synced once, all within the wave's freeze. For a log that is a few syncs. For an open file of gigabytes it is seconds, which was not timed.
If that copy would take over half of the free room, the file is written without it, since the way back must not be refused for a file that the source has held. A loss of power during that local write can still tear the file.
The spool and the files' growth may take three quarters of the free room. So a disk that is nearly full refuses a file that was wholly rewritten, where the old code wrote in place.

## Renamed files

A descriptor for each written file would pin the room of one that is removed, and would not give the copy its new name. So a later wave walks the root again, only if one of its files has lost a name, and finds them by their inodes.
The ordinary steps of a pass then rename the copies. The other ranks' files keep their names in the store, and the return treats their renames as it does after any drain.

A rank that comes back opens its files by the names that it knows. So there the rank's version gets the old name, and whatever had that name is kept beside it. The drain warns of that, but the job's status does not show it.
