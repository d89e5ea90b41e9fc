# After a loss of power, a spare's input stayed hidden in its annex

**Symptom.** A moved rank removed `--same-everywhere` input on a disk of its own, and the spare lost power. `ferry recover` exited with 0, and the input was missing.

**Cause.** The store's link to [the annex](input-outside-stores-removed.md) was not synced. The rename into the annex, on the other disk, outlived it.

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** The link is synced before the annex is made.

Two gaps are open, and no fix was tried. If the store itself is lost, as in memory, only a search of the annex's directory finds it, and passes it over for ten minutes. If the input's disk has turned read-only, the input stays in the annex without a message, until `ferry recover --host` finds the disk writable.

**Cost.** Two syncs of directories for each annex.

**Test.** `returns/old-store-gives-input-back`, for the stores of release 0.3.0.

**Found by.** An independent tester (a model).
