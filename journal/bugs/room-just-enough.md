# Removed files did not count as room if under 64 KB was to spare

**Symptom.** A moved rank replaced one restart file by another of the same size, and the first node had 48 KB free. The job ended with 125.

**Cause.** If the removals could not free a margin of 16 blocks too, none was made early.

**Fix.** If the files fit without the margin, and no spare versions can be left out, all steps before the first file are taken early.

**Test.** `late/room-just-enough`.

**Found by.** An independent tester (a model).
