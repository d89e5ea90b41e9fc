# A new line in `~/.ssh/known_hosts` ended the job with 125

**Symptom.** With a home directory on each node's disk, a moved rank ran `scp`. At the end its `known_hosts` clashed with that of the first node.

**Cause.** Ranks see the destination's own `~/.ssh`, but only if it has one. So the rank made the directory in the copy, and it went home.

**Fix.** The source names the directories of credentials that it has. A destination that lacks one makes it, and removes it with the store if it is still empty. To leave those paths out of the return would have deleted what the job wrote.

**Cost.** The new line stays on the spare. A single file such as `~/.netrc` cannot be made ahead without changing what the rank sees, so if the rank makes one and the first node has one too, both are kept and the status is 125. A moved rank's `rm ~/.netrc` does not reach the first node.

**Test.** `home/known-hosts-after-move`.

**Found by.** An independent tester (a model).
