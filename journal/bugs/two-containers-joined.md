# Two jobs in containers arrived on one spare at once, and shared its disk

**Symptom.** As in [two jobs joined](two-jobs-joined.md), but each agent had a pid namespace of its own. One rank read the other's restart file, and all exited 0.

**Cause.** An agent finds the ranks and arrivals of other jobs only in `/proc`, which does not show those of another pid namespace.

**Fix.** An arrival also claims each local tree in which it has written, by the abstract name of a Unix socket. It then refuses a tree that an agent of
another pid namespace has claimed. Beyond 16 trees it claims their file systems. Once the first has arrived, its files are there, and the comparison of directories refuses the second.

**Still open.** A rank in another pid namespace that has arrived, or has started there, counts only by its files. If it has left the directory as the
arrival knows it, the two are joined. The attempt ends there: such a rank's directories are in its notes, which its agent reads only for a move, so it has nothing to claim them by.
A claim also misses another network namespace, and a tree above or below the claimed one.

**Cost.** Both may be refused, and must then be drained one after the other. Beyond 16 trees that holds even if they share nothing (`control/two-containers-own-trees`, expected to fail). An arrival with local directories reads `/proc/net/unix` twice, once in the freeze.
Another user can make a move fail by a false claim; `--accept local-sharing` overrides that.

**Test.** `control/two-containers-joined`, `control/two-containers-many-trees`. `control/container-joins-resident` failed until the end below.

**Ended.** Each group has a private copy, so ranks that arrive meet nobody: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A tester of the operator's tools.
