# `ferry recover` looked for a key in a pipe that was gone

**Symptom.** After a job with `--key <(cat FILE)`, it advised making a new key in `/dev/fd/63`. Given such a `--key` itself, it failed from the second job on.

**Cause.** The record has only the key's path, and the key was read anew for each record.

**Fix.** If that path is no file, it asks for `--key`. It reads that once.

**Cost.** The user must give the key again, since ferry keeps no copy.

**Test.** `test_recover_keys.py`.

**Found by.** An independent tester (a model).
