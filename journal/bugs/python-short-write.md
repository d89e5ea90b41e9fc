# A signal cut off a Python rank's large print

**Symptom.** With no move, a rank was printing a large table to a slow reader. The job was suspended and continued, or got a signal that it handles. 67,388 of 10,000,000 lines arrived, and the status was 0.

**Cause.** ferry sets `PYTHONUNBUFFERED`, in place of `mpirun`'s terminal. Python then writes straight to the descriptor, and ignores a short count.

**Fix.** In the rank's own command and in a process that has started MPI, if it has had Python in it from its start, ferry's `write` finishes a short write to descriptor 1 or 2. Python has no variable for line buffering.

**Still open.** Any other Python process. Finishing its writes too was tried, and [hung a job](python-write-ignores-signal.md).

**Cost.** A handler that is written in Python runs only when that write has ended.

**Test.** `process/python-short-write`. `process/python-helper-short-write` and `process/python-by-dlopen-short-write` are expected to fail.

**Found by.** A tester of the MPI layer.
