# `ferry stop` returns before the files are home

**Symptom.** If a drained node has rebooted, `ferry stop` exits 0 while that node still has its old files.

**Cause.** It waited only for the job's agents, and the launcher's own round comes after them.

**Fix.** It also waits while the record has an owed store and `ferry run` still runs on this host. After its 60 s it fails, and says so.

**Cost.** A stop from another host, or beside `ferry attach`, does not wait for that round.

**Test.** `returns/stop-returns-before-files`.

**Found by.** An independent tester (a model).
