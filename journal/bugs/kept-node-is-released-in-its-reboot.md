# A node that was kept for a file was released as soon as it was off

**Symptom.** ferry had named the file. The node was then shut down, and the next try ran `--release-command`.

**Cause.** A node whose ranks had left with a copy was given up if it did not answer. Outside Slurm nothing remembered an earlier finding.

**Fix.** A watch gives a node up unseen only if it has itself seen that node with ranks, and has found no file since. So a later watch, which knows nothing, keeps it too. A node that refuses the login is kept as well.

**Cost.** After a restart of the watch, a drained node that is off stays until it answers.

**Test.** `tools/kept-node-is-released-in-its-reboot`.

**Found by.** An independent tester (a model).
