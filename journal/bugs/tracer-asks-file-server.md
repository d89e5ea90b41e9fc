# A freeze that found a thread in a write asked that file's server

**Symptom.** `test_the_event_loop_and_a_ranks_tracer_touch_no_file_on_a_disk` failed about once in thirty runs. The tracer had taken, examined and
closed a descriptor of the rank's. On a file server that hangs, the tracer would have hung too, and with it the thaw.

**Cause.** To see whether a stop had cut a transfer short, `continue_transfer` borrowed the descriptor for `fstat`, even after a whole write.

**Fix.** A whole transfer needs no look. For a short one, the type comes from the link in `/proc` and from the kernel's cached attributes.

**Cost.** None.

**Test.** `test_the_tracer_touches_no_file_that_it_finds_a_thread_writing` in `tests/system/test_fault_matrix_hangs.py`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
