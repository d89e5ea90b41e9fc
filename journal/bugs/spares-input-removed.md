# A moved rank's `rm -rf` deleted the spare's input

**Symptom.** With `--same-everywhere case/input`, `rm -rf case` removed the spare's input, and failed with `EBUSY`. The first node kept its own.

**Cause.** The rank sees the spare's real directory through a mount.

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** The spare [only lends it](../lent-input.md). That page also says what is not covered.

**Cost.** See that page.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** An independent tester (a model).
