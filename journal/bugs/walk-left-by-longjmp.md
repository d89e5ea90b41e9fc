# A rank could never move once it had left nftw by longjmp

**Symptom.** Every drain failed with "it is walking a directory tree".

**Cause.** `longjmp` unwinds nothing, so the [count of walks](walk-left-by-cancel.md) stayed up.

**Fix.** Each walk puts a hook on the C library's list of clean-ups, which `longjmp` runs. An exception would leave that hook dangling, so the personality routine takes it off the list.

**Cost.** None. A directory that the walk has left open in the middle still counts as being listed.

**Test.** `process/walk-left-by-longjmp`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
