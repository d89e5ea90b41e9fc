# Some changes that a first node has lost stayed undone

**Symptom.** A rank is moved, and its first node loses power before it has synced. The rank syncs its copy, and the job ends with 0. No contents are lost, but:

- A hard link from before the move comes home as a copy, if the rank has written to the file since.
- A colleague's file that the rank had removed before the move is back.
- A directory that the rank removes after the move stays, if the node has lost a write to a file in it.

**Cause.** These were left after [the fix for lost names](names-lost-with-power.md). One name of a file was rewritten in place while another got a new file. Only the user's own old names were set aside. And a file that was set aside kept its directory from being removed.
The generator then showed that a colleague's file changed owners whenever a copy took its name, and that it gave false conflicts.

**Fix.** Every new name of a file that keeps its inode becomes a link to it. Any old name that would have travelled is set aside, and so is a removed directory that has only such files left.
A lost rename of a directory, or of a colleague's file, is done again. Such a file gets a lost write in place, after a copy of it is set aside.
A directory that the ranks had made anew before the move still kept the old one's owner and mode (`SEED=8 ONLY=s012`). If those differ, the old one is now set aside whole.

Two attempts fell short. To make a lost link again while names are planned missed a name that an old file had again. To repeat a rename over such a file left that file in place when the group had removed the name, and not to repeat it changed the owner; it is now set aside first.

**Cost.** Room for that copy.

**Test.** In `returns`: `link-lost-with-power`, `renamed-link-lost-with-power`, `removal-of-colleagues-file-lost`, `directory-removed-after-power-loss`, `remade-directory-lost-with-power`, `rename-of-colleagues-directory-lost` and `write-to-colleagues-file-lost`.
Only `returns/generated` shows the rest, with seeds 2, 19 and 23.

**Found by.** [The generated sequences](../generated-returns.md).
