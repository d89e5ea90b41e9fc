# A first node's own file gave way to that of a silent node

**Symptom.** Rank 1 had been drained onto rank 0's node, and its own was off at the end. Its restart file took the name of rank 0's, which that job had not rewritten. After `ferry recover`, both ranks of the next job read rank 1's.

**Cause.** The job's output went before any file from before the job, on any holder. The later return undid nothing.

**Fix.** While the store is kept for a silent node, a holder on which other ranks began keeps the names of its own files. A file that equals the one that left still gives way, since it is input that was staged on both, and a script that goes on there needs the output. To undo the renames at the return would have left the wrong file in place until then, and could have changed names under a later job.

The first form kept every file that differed from the one that left. A second tester showed that a rank which had rewritten common input before its drain then never got the name, even after `--gone`. Nothing records such a file's first version, so it gives way as before, and the holder's own stays as `NAME.before-ferry-ID`.

**Test.** `tools/recover-leaves-other-ranks-restart`, `tools/staged-input-hides-gone-nodes-restart`, and `Home.ANodeWithItsOwnPlaceGivesUpOnlyCommonInput`.

**Found by.** An independent tester (a model).
