# A script's hard link missed a later write

**Symptom.** The script linked an early copy. The ranks wrote to that file, and then renamed or removed it. The link kept the old contents, and the status was 0. That was so in 4 of 2,160 random histories.

**Cause.** No round writes over a linked copy, and the return found a copy's file only under the same name.

**Fix.** The list of copies remembers each linked version whose file the group has written or renamed, and follows that file through renames and moves. At the return, a link that is behind is replaced by a link to the group's file. If that file is gone, the link keeps its version, ferry names it, and the status is 125.
To rewrite the link in place during the job was rejected. A marker's removal follows the round's files, so a script could copy a half-written file beside the old marker.
The first form left out files that had left with the group, since the return knows their links. It does not once a copy of the next file has their name, which the histories showed at the seed 128.

**Cost.** A job that ended with 0 and a wrong link may now end with 125.

**Test.** `files/link-follows-renamed-file`, `files/link-misses-write-to-removed-file`.

**Found by.** The random histories.

## What is left

If the write and the removal both come between two rounds, the store shows only the removal, as it does for a checkpoint that was merely replaced. The link then keeps the version that the script had saved, with status 0.
Only a descriptor on each copied file would show the write. It would keep the room of every file that the ranks remove, and the holder cannot know in time which ones the script has linked.
