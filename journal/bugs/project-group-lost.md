# An ordinary user's tools give a project's file to the primary group

**Symptom.** With no move, `sed -i`, `gzip` and `cp -p` turned a file of mode 640 from the project's group to the user's primary one, with status 0. That group could then read it.

**Cause.** The rank's user namespace [can map only one group](../launch-lines.md#chgrp). `stat` shows all others as one id, `chown` to it fails, and these tools go on in silence.

**Fix.** None was tried. A wrapper of `chown` cannot learn which group was meant, and no process in the namespace can name it. A directory with the setgid bit hands its group down without `chown`.

**Cost.** None.

**Test.** `process/project-group-lost`, which is expected to fail.

**Found by.** A tester of real programs.
