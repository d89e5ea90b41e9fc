# SIGTERM to an agent of a finished job lost output that a slow reader had not taken

**Symptom.** A node was shut down while `ferry attach | less` was open. The command ended with 125 and half of the lines.

**Cause.** The agent copied its output to another node only if there was no launcher, but exited after 10 s in any case.

**Fix.** It also copies what a launcher has not taken after a quarter of that time.

**Cost.** Such output may cross the network twice.

**Test.** `control/sigterm-while-attach-is-slow`.

**Found by.** A tester of recent fixes.
