# The NetPIPE test failed now and then

**Symptom.** `test_netpipe_finds_its_data_intact` failed once on a busy machine, with synchronous sends. ferry's job had ended with 0.

**Cause.** Both ranks announce their mode on standard error, and rank 0 writes each row in two parts. In 4 of 40 runs `mpirun` put rank 1's line between
those, so the test's pattern missed a row of the native run. ferry kept the rows whole in all 40.

**Fix.** The pattern may cross a line's end, but not the start of the next row.

**Cost.** None.

**Test.** The same.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
