# A dead job hid the launcher of a live one

**Symptom.** `ferry drain --timeout 3` said that a node may lose power, although another job's launcher ran there.

**Cause.** The jobs that were started there were asked in turn, and a dead one's silent node used up the time.

**Fix.** They are asked at once, and get time of their own.

**Cost.** A drain can outlast its `--timeout` by a few seconds more.

**Test.** `control/dead-job-hides-live-launcher`.

**Found by.** A tester of recent fixes.
