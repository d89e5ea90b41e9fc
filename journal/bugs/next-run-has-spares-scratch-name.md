# A rank on an heir has the heir's scratch directory

**Symptom.** A TaskProlog sets `TMPDIR` to a path with the node's name. After a hand-back, the next run's rank on the heir finds no restart file, with status 0.

**Cause.** Since 97d4a2c7 a rank gets the variables of the node on which it begins. Its files are under the gone node's name.

**Fix.** The launcher tells each heir for which nodes it stands. If the node has set a variable to a path with its own name, and that directory is there under a gone node's name, the ranks get the latter.
To record the gone node's variables was rejected: most of them, such as its GPUs, must not pass to the heir, and each agent would have to write to `$FERRY_HOME`.

**Cost.** None.

**Test.** `sites/next-run-has-spares-scratch-name`.

**Found by.** An independent tester (a model).
