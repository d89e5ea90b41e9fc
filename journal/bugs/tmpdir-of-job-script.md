# With no move, results that ranks wrote to TMPDIR were deleted

**Symptom.** A job script had its ranks write to `$TMPDIR`, and found nothing there afterwards, with status 0. A rename from
`TMPDIR` into the working directory failed with `EXDEV`.

**Cause.** ferry replaced the job's `TMPDIR` with a mount of its own, and removed that at the end.

**Fix.** A `TMPDIR` that the job has set is left alone. The scratch directory is then a tmpfs, so ferry needs no disk. While MPI
starts, `TMPDIR` points into it, so that Open MPI's session files are neither shared nor left. The sockets of Python's
`multiprocessing` are bound there too, behind a symbolic link. Where ferry supplies a `TMPDIR`, the keeper moves what is left in
it to the node's own temporary directory, and replaces nothing.

**Cost.** In a job's `TMPDIR` the rules of any directory hold: other listening sockets, hard links, named pipes and more than
4,096 files refuse a move. Unset `TMPDIR` to have them move. A rank's identity, which is part of a move's messages, has one more
field.

**Test.** `process/tmpdir-of-job-script`, `process/rename-out-of-tmpdir`, `test_tmpdir.py`.

**Found by.** The reviews of 0432b01.
