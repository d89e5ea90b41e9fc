# The spare that took a gone node's place kept its own staged input

**Symptom.** A script staged input on all nodes, and ran a model several times. After a hand-back, a restart file of an earlier run lost its name to the spare's staged one. A file that the ranks had removed was there again, with no word. The next run read those, with status 0.

**Cause.** The merge on a node other than the first took that node's files for its own. Only the output of this job displaced them, and removals were not applied. But under Slurm, later jobs begin there in the gone node's place.

**Fix.** The command tells the holders which nodes are spares of a Slurm job. On those, the merge sets aside what the user had there before the job, under each name that the group carries or has removed.

**Cost.** A field in each of two messages. The spare's versions stay, as `NAME.before-ferry-ID`.

**Test.** `sites/heir-keeps-staged-input`, `Home.AnHeirsEarlierFilesGiveWayUnderTheGroupsNames`.

**Found by.** An independent tester (a model).

**Later.** A staged file that the ranks removed before they left stayed on the spare. [It is now set aside](../places.md#an-heirs-own-files) (`sites/heir-keeps-file-removed-before-drain`). A machine that replaces a node now counts as an heir too (`sites/successor-keeps-staged-input`).
