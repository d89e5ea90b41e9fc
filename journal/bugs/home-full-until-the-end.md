# With a full home, an outdated node is on no record

**Symptom.** `$FERRY_HOME` is full from before a drain until the job's end, and the drained node is off. The job exits 0, `ferry recover` finds no record, and the next job reads old files.

**Cause.** The launcher only logged that it could not write the record.

**Fix.** If a first node is outdated at the end, the launcher reads the record back and writes what is missing. If that fails, it exits 125 and prints the `ferry recover --host` command that needs no record.

**Cost.** The next job is still not refused, since nothing is on record.

**Test.** `returns/home-full-until-the-end`.

**Found by.** An independent tester (a model).
