# A job's key stayed in the memory of the launcher's host

**Symptom.** With `FERRY_HOME` on a file server, a job was started with `--detach`, and another host took its end. `/dev/shm/ferry-key-ID` stayed on the first host for good.

**Cause.** The other host removed the contact file, and nothing on the first knew of the job any more.

**Fix.** A symbolic link beside the key names its contact file. A command that lists the jobs removes each key whose contact file has gone. Until then the key stays, but its job is over and it opens nothing.

**Cost.** Such a command lists `/dev/shm`.

**Test.** `control/key-left-on-launchers-host`.

**Found by.** A tester of recent fixes.
