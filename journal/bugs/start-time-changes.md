# One drain ended a job that used psutil

**Symptom.** After a move, psutil raised `NoSuchProcess` for the rank itself, and Java's `destroyForcibly` did nothing.

**Cause.** Both know a process by its pid and its start time in `/proc/PID/stat`. A move makes new processes, and nobody can set that time.

**Fix.** [One space of pids for a node](../pids-of-a-node.md): the image carries the start times, and the preloaded library puts them into that line as it is read.

**Cost.** Two more requests to the keeper in a freeze. `fscanf` and static programs see the new time.

**Test.** `apps/start-time-changes`, `test_psutil_knows_a_rank_its_parent_and_its_child_while_they_move`.

**Found by.** An independent tester (a model).
