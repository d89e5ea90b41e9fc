# An early copy hid that the working directory had been wiped

**Symptom.** `make applications` failed for `espresso-phonons-staged-nobody`. The test had emptied the disk of the drained first node, and `silicon.dyn0`, which `ph.x` writes once at its start, came home only below `removed.ferry-ID`. ferry said so, and the status was 0.

**Cause.** Such output gets its name back if the working directory has lost every file that left. An outdated early copy counts as a file that left, even if the group made it later and it came after the wipe. So the directory no longer looked empty.
The logs of that run do not record early copies. The test below gives the same symptom and the same notice.

**Fix.** A copy under a name that did not leave with the group says nothing about a wipe. A file that did leave gets no copy once it is missing.

**Cost.** None.

**Test.** `test_an_outdated_early_copy_does_not_hide_that_the_working_directory_was_wiped`.

**Found by.** `make applications`.
