# A temporary file made all of `TMPDIR` the rank's business

**Symptom.** A job with a shared working directory called `mkstemp` or Python's `tempfile` in its own `TMPDIR`. Any other job's file there
refused the drain, and so did any destination with ranks. Under MPICH, ranks of two nodes that had met could never be parted
again.

**Cause.** Any use of a file made its directory a tree. MPICH makes and removes `/dev/shm/mpich_shm_*` under the same name on each node,
which counted as a change.

**Fix.** A private temporary file, and a file that the rank has written in `TMPDIR`, count only by their names. MPICH's file does not
count.

**Cost.** Input in `TMPDIR` is compared only once the rank has listed that directory or used a file of somebody else's there.

**Test.** `tests/system/test_local_directories.py -k 'jobs_tmpdir or mpich'`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
