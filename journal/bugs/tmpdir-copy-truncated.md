# A move under a quota gave the rank a damaged copy

**Symptom.** `TMPDIR` was on NFS, and the quota had no room for a second copy. The drain exited with 0, and the rank found 315,392
of its 700,000 bytes.

**Cause.** The destination checked only `write`. A file server reports a quota at `fsync` or `close`.

**Fix.** The destination syncs every copy that it makes on a file server, and fails the move if that fails.

**Cost.** One `fsync` for each such file, in the freeze.

**Test.** `tests/lab/test_nfs_data_safety.py -k quota`.

**Found by.** The reviews of 0432b01.
