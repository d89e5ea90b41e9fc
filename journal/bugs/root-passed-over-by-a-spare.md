# An empty root loses its first node on a spare that cannot write it

**Symptom.** A rank moves to a spare whose second disk is read-only, and on to a sound node. What it then writes on that disk does not go home, with status 0.

**Cause.** The first spare threw away what it was sent of that root, so the next move knew nothing of it.

**Fix.** The spare first kept the root's plan and steps in memory. That still dropped the root if the group had no store at all there, or if the disk became writable later. Now the root gets a store [outside its root](../stores-outside-roots.md).

**Cost.** An empty store on another disk.

**Test.** `returns/root-passed-over-by-a-spare` and `returns/empty-root-used-on-read-only-spare`.

**Found by.** An independent tester (a model).
