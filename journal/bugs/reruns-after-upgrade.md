# After an upgrade, a job reads outdated files beside a store of 0.2.0

**Symptom.** The next job reads an old restart file with status 0, if the old job had moved back to its first node, or has ended and waits for `ferry attach`.

**Cause.** The holder of a store without a known first node was taken to be no first node. And any job that another release served counted as running.

**Fix.** The holder is barred too. The job's own release is asked whether the job has ended; `ferry recover` then exits 1 and asks for `ferry attach`.

**Cost.** A record of 0.2.0 names no first nodes, so a holder that was only a spare is barred too, until `ferry recover`. Not fixed: a killed launcher of 0.2.0 may leave a record with a holder that has no store any more, which bars the nodes until `--gone`.

**Test.** `returns/rerun-beside-old-store-at-home` and `returns/ended-old-job-counts-as-running`, which need `OLD_FERRY`.

**Found by.** An independent tester (a model).
