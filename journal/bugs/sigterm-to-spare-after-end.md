# After a SIGTERM to a spare of a finished job, `ferry attach` found no job for 10 s

**Symptom.** A detached job had ended, and `FERRY_HOME` was shared. A spare's agent got SIGTERM. `ferry attach` exited with 125 until another agent had restored the contact file.

**Cause.** An agent that quit removed the contact file, unless it had copied output to another node. A spare has none.

**Fix.** An agent that quits after the job's end reports that. Halfway through its 10 s it asks the root whether some agent stays, and then leaves the file to that one.

**Cost.** With a `FERRY_HOME` on the node's own disk, the file and the ended job's key stay there until a command finds that the job is over. That was already so for a node that leaves a running job.

**Test.** `control/sigterm-to-spare-after-end`.

**Found by.** A tester of recent fixes.
