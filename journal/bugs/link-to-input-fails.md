# A moved rank could not link its `--same-everywhere` input

**Symptom.** `cp -al input run2` failed with `EXDEV` after a move.

**Cause.** The input is a mount in the group's copy.

**Fix.** None yet. In one attempt, the owner service repeated the link between the real paths, and at home the name became a link to that node's own input.
It was undone, since it put the spare's inode into the store. A rank that linked a file, removed the input and wrote to the link overwrote [what the spare gets back](../lent-input.md), with status 0.

**Cost.** None.

**Test.** `home/link-to-same-everywhere`, `home/link-to-same-everywhere-travels`, which are expected to fail. `home/same-everywhere-given-back-overwritten` shows what the attempt broke.

**Found by.** An independent tester (a model).
