# Behind the gate, another thread took the SIGTERM of a stop

**Symptom.** `test_after_a_stop_the_ranks_of_both_nodes_write_files_but_rename_and_remove_none` failed in a whole run, and in 7 of 12 repeats. Some ranks wrote no restart file. Their main threads still slept, and no signal was pending.

**Cause.** A stop sends SIGTERM and then SIGCONT. SIGCONT makes every thread of a traced process stop for its tracer, and whichever goes on first takes the pending signal. Python's handler then waits for the main thread, whose sleep is resumed. The first guess, a race with the easing of the gate, was wrong: that is half a second earlier.

**Fix.** A rank behind a gate gets the SIGCONT after half of its grace time. If it was paused, it has only the other half to save its state.

**Test.** That one.

**Found by.** A whole run of the tests.
