# A drain failed for a file that the rank had just renamed

**Symptom.** GROMACS wrote a checkpoint to its node's disk, and a move was refused: "the destination lacks state.cpt". A rank that renames its results
often was refused at the second look too, so its drain failed.

**Cause.** The forecast lists the descriptors first, and knows each file once, by its inode. A file that was renamed after that kept its temporary
name in the list. The comparison of directories found the new name, and took it for input that does not travel.

**Fix.** The forecast's comparison leaves out every name that the notes give as written. The comparison in the freeze is unchanged.

**Cost.** None measured.

**Test.** `process/renamed-file-taken-for-input`. `make applications` found it.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
