# A moved rank could not link its `--same-everywhere` input

**Symptom.** `cp -al input run2` failed with `EXDEV` after a move.

**Cause.** The input is a mount in the group's copy.

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** None yet. In one attempt, the owner service repeated the link between the real paths, and at home the name became a link to that node's own input.
It was undone, since it put the spare's inode into the store. A rank that linked a file, removed the input and wrote to the link overwrote [what the spare gets back](../lent-input.md), with status 0.

**Cost.** None.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** An independent tester (a model).
