# A moved rank could not link its `--same-everywhere` input

**Symptom.** `cp -al input run2` failed with `EXDEV` after a move.

**Cause.** The input is a mount in the group's copy.

**Fix.** The owner service [makes the link](../lent-input.md).

**Cost.** Two calls to that service for each such link, and one more file in a store.

**Test.** `home/link-to-same-everywhere`, `home/link-to-same-everywhere-travels`.

**Found by.** An independent tester (a model).
