# Files arrived where the rank's path did not lead

**Symptom.** `scratch` was a link to another disk on each node, and the moved rank began a new log.

**Cause.** Notes have resolved paths, and nothing checked the links on the way.

**Fix.** Each such link is noted and compared.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** `process/scratch-is-another-link`.

**Found by.** The reviews of 0432b01.
