# Another user read what a rank wrote under mode 600

**Symptom.** A moved rank ran `chmod 600` on a file and wrote a secret. Another user then opened the first node's file, which still had mode 644, and read the secret after the return.

**Cause.** Any reader forced a rewrite in place, and the mode was set after the bytes.

**Fix.** If the group may have barred a reader, a file that is open only for reading gets a new inode. A rewrite in place narrows the mode first.

So does a file that only other users have open for writing; `/proc` tells that the user has not. The old inode then stays as `NAME.before-ferry-ID`, with the new mode, so that their output is not lost.

Two gaps stay. A file that the user has open for writing is still rewritten in place, since a new inode would part that writer from its log, and nothing tells who else reads it. And a file with hard links can be opened between the plan and its step.

**Cost.** The user's own `tail -f` of such a file does not see the new contents. If the file also has a link or rights that only the first node knows, both versions are kept, with 125.

**Test.** `returns/private-file-read-by-late-opener`, `returns/private-log-read-by-late-opener`, `Home.ARewriteNarrowsTheModeBeforeItWrites`. `returns/own-log-read-by-late-opener` shows the first gap, and is expected to fail.

**Found by.** An independent tester (a model).

## An attempt at the first gap

If the user has such a file open for writing, the return kept both versions and gave 125, unless the file lay in a closed directory. `returns/own-log-read-by-late-opener` then passed.
But `home/mode-changed-under-writer` and `home/group-changed-while-open` failed. There a script holds its log open, and the rank narrows that log's mode and adds a line, which must end with 0.
The two histories differ only in another user's descriptor. An ordinary user cannot see that in `/proc`, and a lease fails for the script's own writer whoever else is there. So the attempt is undone, since the harmless history is the common one.

To send the narrower mode ahead would not pass the case, in which the other user opens the file within milliseconds. To make the rank's `chmod` wait for the first node would give a drained node a duty.
