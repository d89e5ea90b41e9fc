# A healthy job ended with 125 if its successor ran any job of the user

**Symptom.** After `ferry replace`, the files were not delivered, since the new machine had one equal input file and ran another job.

**Cause.** Since 9754f92c any name in use counted as a clash.

**Fix.** A file with equal contents takes no name, and is no clash.

**Cost.** Such files are read once more if another job runs there. A differing file in a directory that the other job does not use still counts.

**Test.** `returns/successor-runs-unrelated-job`.

**Found by.** An independent tester (a model).
