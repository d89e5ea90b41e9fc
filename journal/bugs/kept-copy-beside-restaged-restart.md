# A kept copy is not delivered beside input that was staged again

**Symptom.** A first node gets a new disk, and its restart file is staged again. `ferry recover` exits 0, and the next job reads it.

**Cause.** `look_for()` takes any later file for a later version.

**Fix.** Open, and not tried. To count each other version on a new disk as a loss would also count a later job's output, at every `ferry recover`. The receipt would have to name the disk.

**Test.** `returns/kept-copy-beside-restaged-restart`.

**Found by.** An independent tester (a model).
