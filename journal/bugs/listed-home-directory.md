# A listed home directory was not compared

**Symptom.** A rank listed its home directory, on its node's own disk, and found other names there after a move.

**Cause.** Only the names that it had looked up counted there, since a home directory has much that is none of the job's business.

**Fix.** After a listing all names count, but not what is below them, nor those that start with a dot. A listing of `/tmp` is still not compared: it shows other
users' names, and so differs between two runs without a move too.

**Cost.** Python lists its script's directory. So a script directly in a local home directory needs equal files beside it at the destination, or `--accept local-files`.

**Test.** `tests/system/test_local_directories.py -k home_directory`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
