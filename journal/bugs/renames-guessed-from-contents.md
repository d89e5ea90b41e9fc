# Renames were guessed from contents, and guessed wrongly

**Symptom.** `cp -p` was taken for a rename, and a moved file for its directory's rename. A rename onto an existing name, or with a new entry under the old name, was missed, and output was lost or misplaced with status 0. 30,000 alike files took 55 s. A directory of root's could not be renamed.

**Cause.** The destination knew both inodes of every file, and dropped that. The return matched contents and times.

**Fix.** Each copy keeps its original's identity through every move, and the node's own inode gets the new name. [The design](../merge-by-identity.md) has the options.

**Cost.** A list of identities in each store from the second move on.

**Test.** `home/renamed-onto-existing-name`, `renamed-while-home-writes`, `file-moved-between-directories`, `many-alike-files-renamed`, `run-directory-rotated`, `staged-by-root-and-renamed`, `log-copied-and-emptied` and `renamed-on-every-node`; `Home.RenamesAndLinksThatAreCutShortAreFinished`.

**Found by.** An independent tester (a model).
