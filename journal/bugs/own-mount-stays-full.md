# The removal of input on a mount of its own frees no room

**Symptom.** A moved rank removed its `--same-everywhere` input to stage the next, and got `ENOSPC`.

**Cause.** The removed file waits in [an annex](input-outside-stores-removed.md) on the same disk, [as other input does in the store](removal-of-lent-input-differs.md).

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** Open, and these ways out were only reasoned about. A copy into the store would fill that disk instead, and would part hard links. Without an annex, the spare loses its input for good.

**Cost.** None.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** An independent tester (a model).
