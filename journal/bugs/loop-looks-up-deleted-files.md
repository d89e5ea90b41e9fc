# The event loop looked up deleted files when it was asked who writes a file

**Symptom.** Found by reading. If a rank held a deleted file on a file server that hung, another rank's move could stop that node's event loop.

**Cause.** `Fences::answer` listed the ranks' open files on the loop, and the name of a deleted one takes a `stat`. Besides, the watch for hangs tried
every part of a path in `/proc` as a link, which made the test of the loop fail now and then.

**Fix.** The listing runs on another thread, and a node whose look stays blocked does not answer. The watch reads only the three kinds of link.

**Cost.** A thread for each rank and question.

**Test.** `test_the_event_loop_touches_no_file_when_it_is_asked_who_writes_one` in `tests/system/test_fault_matrix_hangs.py`.

**Found by.** A developer, by reading.
