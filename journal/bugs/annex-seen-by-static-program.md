# A static program finds removed input again, in the annex

**Symptom.** A moved rank emptied `--same-everywhere` input that is a mount of its own. Its static program then counted one file there.

**Cause.** [The annex](input-outside-stores-removed.md) must be on the input's mount, so it is inside the declared directory. Only the preloaded library hides it.

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** Open, and these ways out were only reasoned about. A mount over the annex would hide its files, but not its name. Without an annex, the spare loses its input for good.

**Cost.** None.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** An independent tester (a model).
