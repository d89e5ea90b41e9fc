# A moved rank misses what an outsider stores in a local file that the rank had closed

**Symptom.** A process of the job's script wrote through a mapping. After its move the rank read the old contents, with status 0.

**Cause.** Only open and mapped files are checked for other writers.

**Fix.** The first pass refuses the move if a process of the user's that is no rank has a writable shared mapping of a travelling file in the job's working or declared directories. To check every file that travels [would let any other job bar a drain](../store-in-a-move.md), as by its segments in `/dev/shm`, and so would an editor in a home directory. There, and for a mapping that is made later, no fix is possible: a drained node has no duty, so it cannot pass the stores on. The first form compared only the path and the inode number, and so refused for a process that had another tmpfs at that path.

**Cost.** One read of the maps of each of the user's other processes, in the first pass. The ranks may never read the file that refuses their move.

A second reader (a model) has checked this proof. It holds for a mapping that is made after the move. One that exists already in a home or shared directory could be seen, so to let it pass is a choice. The moved rank then has an old copy, as it has of any closed file that an outsider writes later.

**Test.** `home/closed-file-mapped-at-home`.

**Found by.** An independent tester (a model).
