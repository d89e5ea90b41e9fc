# The return overwrote a checkpoint that the script had kept

**Symptom.** The model replaced `restart` by a rename. The script kept its early copy by a link, or was reading it. The return wrote the last checkpoint into that inode, with status 0. If the script had moved a checkpoint directory aside, the healthy job ended with 125.

**Cause.** The return took whatever the group had under a copy's name for the same file.

**Fix.** Each copy has the [lineage](../early-rounds.md#which-file-a-copy-is) of the group's file. The return writes in place only if that is the same. A name that the script has freed is simply free for another file.

**Cost.** The list of copies has a new format. One of 0.4.0 is still read, and its outdated copies are replaced by a rename, so a `tail -f` of one misses the last lines.

**Tests.** `files/saved-link-is-overwritten`, `files/saved-directory-is-replaced`, `returns/early-copies-of-0.4`, `files/histories`.

**Found by.** An independent tester (a model).
