# No rank could move if TMPDIR was on a file server

**Symptom.** Every drain was refused, since the destination had not mounted `/var/local/ferry-tmp`.

**Cause.** The list of a node's network mounts came from the keeper's namespace, and so had ferry's own bind mount of `TMPDIR`.

**Fix.** The keeper's own mounts are left out. A `TMPDIR` that the job has set is not mounted at all.

**Cost.** None.

**Test.** `network/tmpdir-on-shared-fs`.

**Found by.** The reviews of 0432b01.
