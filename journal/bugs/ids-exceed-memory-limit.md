# Keeping the inode numbers of a large directory can get a job killed for memory

**Symptom.** A rank with 150 MB under a limit of 200 had asked for the status of 5,000 files, in a directory of 100,000. Its drain had it killed.

**Cause.** Once the [ring of seen files](cap-file-ids.md) has wrapped, the freeze lists up to 131,072 files of the rank's directories. The source's agent holds
that list, within the job's limit, and no part of the plan counts it.

**Fix.** None has been tried yet. The inspection could count the list, and refuse a move for which it does not fit.

**Cost.** None yet.

**Test.** `memory/ids-exceed-memory-limit`, which is expected to fail.
