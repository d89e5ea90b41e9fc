# Ranks that used one name in TMPDIR got a file each

**Symptom.** Rank 0 made a temporary file and broadcast its name. It read zeros for the others' parts, with status 0, or
`MPI_File_open` hung.

**Cause.** Every rank's `TMPDIR` was a directory of its own at one and the same path.

**Fix.** A `TMPDIR` that the job has set is [left alone](tmpdir-of-job-script.md). One that ferry supplies is
`/var/local/ferry-tmp/RANK`, below a read-only directory, so another rank can neither open nor make that path.

**Cost.** None.

**Test.** `mpi/shared-file-in-tmpdir`, `mpi/mpi-file-in-tmpdir`, `test_tmpdir.py -k anothers`.

**Found by.** The reviews of 0432b01.
