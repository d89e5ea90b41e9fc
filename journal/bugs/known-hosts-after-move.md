# A new line in `~/.ssh/known_hosts` ended the job with 125

**Symptom.** With a home directory on each node's disk, a moved rank ran `scp`. At the end its `known_hosts` clashed with that of the first node.

**Cause.** Ranks see the destination's own `~/.ssh`, but only if it has one. So the rank made the directory in the copy, and it went home.

**Fix.** The source names the directories of credentials that it has. A destination that lacks one makes it, and removes it with the store if it is still empty. A single file, such as a renewed proxy, cannot be made ahead. The first fix skipped only tickets, by name, and a tester got the same 125 with `X509_USER_PROXY`. So a store now lists the first node's credentials, leaves them out of its walks, and gives them their real names before it is removed.

**Cost.** The new line stays on the spare. A moved rank's `rm ~/.netrc` does not reach the first node.

**Test.** `home/known-hosts-after-move`, `home/proxy-renewed-after-move`.

**Found by.** An independent tester (a model).
