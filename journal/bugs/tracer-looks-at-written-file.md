# A freeze looked at the file that a thread was writing

**Symptom.** Two tests of `test_fault_matrix_hangs.py` failed now and then: the tracer called `statx` on a rank's file, whenever the freeze met the end of a `write`.

**Cause.** The [table of stopped calls](../stopped-calls.md) needs the descriptor's kind, and asked for the file's cached type. Some file systems ask their server all the same.

**Fix.** `/proc` decides where it can. A descriptor with a position is a file on a disk, and one that is only read matters only if it is a device. The cached type is still asked for a written descriptor at position 0, which may be a named pipe, and under a limit on file sizes.

**Cost.** None.

**Test.** `test_the_tracer_touches_no_file_that_it_finds_a_thread_writing`.

**Found by.** The test suite.
