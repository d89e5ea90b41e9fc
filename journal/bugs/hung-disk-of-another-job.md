# A hung file system of another job stops a move

**Symptom.** Moves of unrelated jobs on one machine failed together: "... has not answered for
20 s", with a path that their ranks had never used.

**Cause.** To find who else writes a file, an agent reads the notes of every rank on its node, of any
job. It then called `lstat` on each noted path, though it needed only those near its own rank's.

**Fix.** The reader of notes passes over each path that is not at, below or above one that it was
asked for.

**Cost.** None.

**Test.** `tests/system/test_fault_matrix_hangs.py::test_the_hung_file_system_of_another_job_costs_nothing`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
