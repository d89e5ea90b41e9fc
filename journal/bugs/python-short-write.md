# A signal cut off a Python rank's large print

**Symptom.** With no move, a rank was printing a large table to a slow reader. The job was suspended and continued, or got a signal that it handles. 67,388 of 10,000,000 lines arrived, and the status was 0.

**Cause.** ferry set `PYTHONUNBUFFERED`, in place of `mpirun`'s terminal. Python then writes straight to the descriptor, and ignores a short count.

**Fix.** ferry no longer sets it. While Python starts, and only to Python's own code, `isatty` says yes for descriptors 1 and 2. Python then buffers by line, and its buffer finishes every write and runs handlers meanwhile.

Two other ways were weighed. A wrapper of `write` that finished short writes came first; it missed helpers and a Python from `dlopen`, and to extend it [hung a job](python-write-ignores-signal.md). To say yes to every caller, as Open MPI's terminal does,
was not built: `ls` would print columns and logs would get colours, for users whose launcher has never given them a terminal.

Later the ranks got [a true terminal](../launchers-rules.md#the-terminal) where their launcher gives one, and the wrapper of `isatty` was removed.

**Cost.** As under `mpirun`, text without a newline waits in the buffer. A Python without ferry's library, or with only the older kind of symbol hash table, buffers by block.

**Test.** `process/python-short-write`, `process/python-helper-short-write`, `process/python-by-dlopen-short-write` and `process/python-prints-by-line`.

**Found by.** A tester of the MPI layer.
