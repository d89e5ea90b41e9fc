# Ranks lost their files where nodes differ in a link such as `/scratch`

**Symptom.** If `/scratch` was a link on one node and a directory on another, a moved rank read another run's restart file and overwrote it, or its files vanished. The status was 0. With an absolute link at the spare, the drain failed with a false reason.

**Cause.** Roots were resolved only at the source. The destination mounted each copy through its own links, and the kernel then named the ranks' files by a path that the next move took for a new root.

**Fix.** A link at the destination makes its target an alias of the root, which later nodes show too. In the ranks' namespace that link is covered by a relative one: dozens of places reach a rank's files through `/proc/PID/root`, where an absolute link leads back to the agent's own mounts, and to change them all was the alternative. Two roots that are one at the destination refuse the move, unless one is unused. So does a link of the first node's that the destination lacks, if it is in `/` or on the way to one of the job's directories.

**Cost.** After such a move `getcwd` gives the link's target. The two refusals could be moves, with more mounts. A link elsewhere is not compared.

**Test.** `sites/scratch-is-a-link-at-the-source`, `sites/scratch-is-a-link-at-the-spares`, `sites/relative-link-at-the-spares`, `sites/two-roots-are-one-at-the-spare`.

**Found by.** An independent tester (a model).
