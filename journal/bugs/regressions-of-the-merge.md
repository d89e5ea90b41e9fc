# The merge by identity made eight bugs of its own

**Symptom.** After `mv case done; mkdir case`, what the script then removed or overwrote in `case` was lost from `done`. Without times of birth, a backup link at home got the new contents. A `tar x` or `cp -p` at home gave 125. A result in a directory of root's that the rank had made anew stayed on the spare, with 0. 8,000 renamed links took 35 s. A new link missed the script's later write. A program that ran at home was replaced under only one of its names. A parted rank's `mv a b; cp -p b a` came home as one file.

**Cause.** A directory was renamed whatever had happened in it. A reused inode passed for the original. An earlier date alone made a file suspect. A directory was paired by its name despite its owner. Each link scanned all others. A link was held to the conditions of a rename. The refusal to write a running program was handled for one step. A rename that the ledger doubted became a link.

**Fix.** In that order: such a directory keeps its name unless a process works in it, and overwritten files in a renamed one are saved. No rewrite goes through a link that the group lacks, without a time of birth. The same inode, or an older one, supersedes on a disk that has stayed. Another's directory is replaced, or the return fails. Each name is tried once. A link needs only the identity. That refusal makes a new plan. A link needs the group to have both names.

**Cost.** None.

**Test.** The cases in `merge/`, and `home/linked-while-home-writes`.

**Found by.** Independent testers (models), before the change was released.
