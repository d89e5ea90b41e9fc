# A passed-over root travels without its bind mounts and its input

**Symptom.** After a second move, the store of a root that the first spare could not write hides `--same-everywhere` input, or its bind mount shows another disk.

**Cause.** Since d46c8cfa the spare sends that root on, but not its aliases or the paths that are left out of it.

**Fix.** At first the spare did not send on a root that had either, which then lost its first node. Now the root gets a whole store [outside its root](../stores-outside-roots.md).

**Cost.** An empty store on another disk.

**Test.** `returns/passed-over-root-loses-bind-mount`, `returns/passed-over-root-hides-input` and `returns/empty-root-used-on-read-only-spare`.

**Found by.** An independent tester (a model).
