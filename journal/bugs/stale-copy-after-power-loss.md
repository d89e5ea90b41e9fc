# A rank that returned found its stale copies

**Symptom.** After a loss of power and a return, the rank's `rmdir` failed.

**Cause.** A stale copy was known by its size and time, which the loss of power had changed.

**Fix.** Its name has a hash of its path and stamp, and alone identifies it.

**Cost.** The names of stale copies have changed.

**Test.** `disks/stale-copy-after-power-loss`.

**Found by.** The reviews of 0432b01.
