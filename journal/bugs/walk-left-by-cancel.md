# A rank could never move once a thread was cancelled in nftw

**Symptom.** Every drain failed with "it is walking a directory tree". A C++ exception from the callback did the same. If that left a walk within another walk, the outer one went on with the inner one's callback.

**Cause.** The wrappers count the walks under way, and ran no clean-up when the stack was unwound through them. The library's private unwinder cannot work with the system's.

**Fix.** The walk runs below a frame with a personality routine of its own, which the system's unwinder calls and which needs no unwinder. Each callback's wrapper puts its own function back.

`longjmp` needs [a hook of its own](walk-left-by-longjmp.md).

**Cost.** None.

**Test.** `process/walk-left-by-cancel` and `process/walk-left-by-exception`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
