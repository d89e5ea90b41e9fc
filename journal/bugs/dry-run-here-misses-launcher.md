# A dry run of `drain --here` misses a launcher

**Symptom.** The dry run exits 0 on a host with a launcher, where the drain says that the host must stay on.

**Cause.** It returned before the look at the host's duties.

**Fix.** It looks at them, but for those of the nodes that the drain would empty.

**Cost.** While a job has a node on the host, root's dry run does not look for other users' waiting stores. `ferry status --here` still shows no launcher.

**Test.** `returns/dry-run-here-misses-launcher`.

**Found by.** An independent tester (a model).
