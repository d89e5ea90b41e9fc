# `ln -f` over a staged hard link made the spare lose that name

**Symptom.** A moved rank repeated the `ln -f` that had staged its `--same-everywhere` input, and then removed the input. The spare got only one of the two names back.

**Cause.** `ln -f` makes a link and renames it. A rename between two names of one file does nothing, but its target was noted as [the rank's own link](removal-of-lent-input-differs.md).

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** The target is noted only if the old name is gone.

**Cost.** Two more system calls for a rename of such a link, and one more request if the rename did nothing.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** An independent tester (a model).
