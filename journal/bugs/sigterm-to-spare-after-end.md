# After a SIGTERM to a spare of a finished job, `ferry attach` finds no job for 10 s

**Symptom.** A detached job has ended, and `FERRY_HOME` is shared. A spare's agent gets SIGTERM. `ferry attach` exits with 125 until another agent has restored the contact file.

**Cause.** An agent that quits removes the contact file, unless it has copied output to another node. A spare has none.

**Fix.** None yet, and none was tried. The spare cannot tell whether the others quit too, or whether they share its file. To keep the file in every case would leave it, and the key, on a node's own disk.

**Cost.** None.

**Test.** `control/sigterm-to-spare-after-end` is expected to fail.

**Found by.** A tester of recent fixes.
