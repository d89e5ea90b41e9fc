# An empty root loses its first node on a spare that cannot write it

**Symptom.** A rank moves to a spare whose second disk is read-only, and on to a sound node. What it then writes on that disk does not go home, with status 0.

**Cause.** The first spare threw away what it was sent of that root, so the next move knew nothing of it.

**Fix.** The spare keeps the root's plan and steps in memory, and sends them with the next move.

**Cost.** The steps of at most 64 empty directories. A root is still dropped if the group has no store at all on that spare, and gets the spare as its first node if it has become writable there.

**Test.** `returns/root-passed-over-by-a-spare`.

**Found by.** An independent tester (a model).
