# An ordinary user's tools give a project's file to the primary group

**Symptom.** With no move, `sed -i`, `gzip` and `cp -p` turned a file of mode 640 from the project's group to the user's primary one, with status 0. That group could then read it.

**Cause.** The rank's user namespace [can map only one group](../launch-lines.md#chgrp). `stat` shows all others as one id, `chown` to it fails, and these tools go on in silence.

**Fix.** A process outside the namespace [tells `stat` the true group, and repeats `chown`](../groups-and-acls.md).

**Cost.** About 35 µs for a `stat` of a file of another group, if the user has more than one.

**Test.** `process/project-group-lost` and `process/project-group-across-moves`.

**Found by.** A tester of real programs.
