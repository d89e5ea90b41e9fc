# Python's temporary file on NFS barred every move

**Symptom.** A rank with a `tempfile.TemporaryFile` on NFS was refused: its descriptor would have other flags at the destination. Release 0.2.0 moved it.

**Cause.** a001b1e7 began to compare `O_NOFOLLOW`. The destination opened a file that NFS hides only through `/proc`, where that flag cannot be given. `make test` has no such file.

**Fix.** The destination opens it by the name that it has there for a moment, before it hides it again.

**Cost.** None.

**Test.** The lab's `test_files_on_nfs_equal_an_undisturbed_runs[python-3]` and `[python-4]`.

**Found by.** `make lab`.
