# Preparing a drain made the rank's `rmdir` fail

**Symptom.** A rank closed and removed an input and its directory on a file server, and got ENOTEMPTY.

**Cause.** The source's agent was reading the file for its digest, so the file lived on under a hidden name.

**Fix.** The agent does not read a data file on a file server while the rank runs. If the destination has another file of that
size in its place, both are read in the freeze.

**Cost.** That comparison lengthens the freeze, and `--dry-run` does not make it.

**Test.** `process/agent-holds-removed-file`.

**Found by.** The reviews of 0432b01.
