# Two drains onto one spare filled its disk under a running rank

**Symptom.** Each group's files fitted alone. The second copy filled the disk before it was refused, and the first group got `ENOSPC`.

**Cause.** Each pass looked at the free room once, and booked none.

**Fix.** An agent counts the passes that are under way against the room that was free before them. To subtract them from the present free room would count twice what they have written, and refuse moves that fit.

**Cost.** Agents of different jobs do not see each other's bookings.

**Test.** `returns/two-arrivals-fill-the-disk`.

**Found by.** An independent tester (a model).
