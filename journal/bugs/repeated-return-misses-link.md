# A second plan of a return missed or broke a hard link

**Symptom.** A return that was cut short and repeated could leave two names of one file apart. And a return that planned twice parted the script's own link from a file to which the group had given another name (`returns/generated` with `SEED=11 AWAITS_COPIES=1`).

**Cause.** [A second plan](../parted-copies.md#hard-links) knew only from memory which files the first was to link, and then brought all of those anew, also the ones that were done.

**Fix.** That list is on the disk, beside the list of rewrites. A later plan brings only those files anew whose names are not yet one file.

**Cost.** One small file in the root, during a return that makes links. Whether this is the cause of the one failure of `merge/parted-ranks-link-at-random` is still not known.

**Test.** `Home.PartedCopiesKeepTheLinksOfEqualFiles` with its last seed, and `Home.ASecondPlanKeepsTheScriptsLinkToAFileThatTheFirstHasLinked`.

**Found by.** A developer (a model), by reading, and the generated sequences.
