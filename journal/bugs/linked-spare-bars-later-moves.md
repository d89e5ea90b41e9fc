# After a stay on a spare that reaches a root by a link, a group could not move on

**Symptom.** `/scratch` was a link to `/big/scratch` on the first spare. Each later move was refused with "cannot mount /big/scratch at the destination".

**Cause.** The link's target stays an alias of the root, and a later destination mounts on it without making it.

**Fix.** The destination makes that directory, or shows it in [a cover](empty-root-vanishes.md).

**Cost.** None.

**Test.** `returns/linked-spare-bars-later-moves`.

**Found by.** An independent tester (a model).
