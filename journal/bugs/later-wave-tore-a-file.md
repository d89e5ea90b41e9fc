# A later wave left a half-written file, or filled the spare

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** A stop or a loss of power during a later wave gave a mix of old and new blocks the real name at home. With files that had grown, such a wave filled the spare's disk, and a moved rank lost lines of its log.

**The cause.** A later wave wrote straight from the network into the store that the first had committed, and checked no room.

**The fix.** It first receives all into a spool, whose room is checked, and a copy of the old version has the name while a file is written. The entry on [the files of a parted group](../files-of-a-parted-group.md) has the cost.

**The tests** are `audit/torn-file-takes-the-name`, `waves/later-wave-fills-spare` and `PartedFiles.AFileHasNoNameWhileItIsHalfWritten`.
