# A passed-over root travels without its bind mounts and its input

**Symptom.** After a second move, the store of a root that the first spare could not write hides `--same-everywhere` input, or its bind mount shows another disk.

**Cause.** Since d46c8cfa the spare sends that root on, but not its aliases or the paths that are left out of it.

**Fix.** The spare does not send on a root that has either.

**Cost.** Such a root loses its first node, as before d46c8cfa. What the ranks write there stays on their node.

**Test.** `returns/passed-over-root-loses-bind-mount` and `returns/passed-over-root-hides-input`.

**Found by.** An independent tester (a model).
