# ferry recover did not know a machine that had come in with no launcher

**Symptom.** Each host had its own `$FERRY_HOME`, and `ferry replace` was given for a detached job, which was later killed.
`ferry recover` brought a first node's files to the old machine and exited 0, or never called the new spare that held them.

**Cause.** The launch note kept the machines of the launch. Only a live launcher updated that host's record.

**Fix.** `ferry replace` and `ferry watch` update the note, and its readers take later machines from the job's contact and records.
A holder also names the machines of its own record when it answers, and the command then calls those.
A successor lacks its first node's log, so all nodes of the note must then answer, and a launch on the old machine asks them too.

**Failed attempt.** At first such a launch asked only while the successor had not answered. After a `ferry recover` with the holder off, it started on outdated files.

**Cost.** After a first node was replaced, a spare that is off needs `--gone`. `Gathered` has one more field.

**Still open.** The host of the launch learns nothing if the job has no `ferry watch` there and the command was given elsewhere, unless a holder that it knows answers.
So it does not find a replaced spare that is the only holder; `ferry recover` then exits 1, and `--host` finds the store. Nor does it bar a launch on a successor before the first `ferry recover`.

**Test.** `returns/recover-misses-successor`, `returns/recover-misses-replaced-spare`, `returns/only-holder-knows-successor` and `returns/successor-vouches-for-silent-holder`.
`returns/only-nodes-know-replaced-spare` is expected to fail.

**Found by.** An independent tester (a model).
