# `ferry stop` returns before the files are home

**Symptom.** If a drained node has rebooted, `ferry stop` exits 0 while that node still has its old files.

**Cause.** It waited only for the job's agents, and the launcher's own round comes after them.

**Fix.** It also waits while the record has an owed store and `ferry run` still runs on this host. After its 60 s it fails, and says so.

**Cost.** A stop from another host does not wait for that round. The first fix [knew the launcher by its name](stop-waits-for-next-job.md).

**Test.** `returns/stop-returns-before-files`.

**Found by.** An independent tester (a model).

**Since then.** It waits on any host that has the launcher's log (`returns/stop-from-another-host`). There it cannot see that the launcher has given up, so it then fails only after its 60 s.
A host without that log asks the holders, whose agents stay until the launcher has dealt with their stores. They answer when its line closes (`returns/stop-with-another-home`).
