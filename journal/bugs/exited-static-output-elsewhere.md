# An exited rank's static output was missed outside its working directory

**Symptom.** A script ran `mkdir new; helper new/result` on the node's own disk, and exited. The drain said that the node may lose power.

**Cause.** Only the trees in which the rank had worked were searched for such output.

**Fix.** The arguments of a static program count as looked up. The search covers the user's files among those, and the directories that the rank has made.
A path that the program has built in, or reads from a file, still leaves no sign.

**Cost.** An argument that happens to name a local file makes that file input, to be compared.

**Test.** `process/exited-static-output-elsewhere`.

**Found by.** A tester of recent fixes.
