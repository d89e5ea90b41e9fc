# A rank can never move once a thread was cancelled in nftw

**Symptom.** Every drain failed with "it is walking a directory tree". A C++ exception from the callback does the same.

**Cause.** The wrappers count the walks under way, and run no clean-up when the stack is unwound through them.

**Fix.** None yet. The library's private unwinder cannot work with the system's, so the count would have to be checked against
the threads' stacks.

**Test.** `process/walk-left-by-cancel`, which is expected to fail.
