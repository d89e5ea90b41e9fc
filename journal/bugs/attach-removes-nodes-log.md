# A command on a node removed the log that the host of the launch needed

**Symptom.** Each host had its own `$FERRY_HOME`, and `ferry attach` or `ferry stop` on a node saw the job end. On the host of the launch, `ferry recover` then reported a loss for good and the first node stayed barred, although all files were at home. If that node had been replaced, the next job instead began on the old machine's files with status 0.

**Cause.** The command that found no store left removed all files of the job on its host. The holder's log was among them, and no other had the end of its stores.

**Fix.** A launcher whose directory of records is not that of the launch brings the nodes' logs there up to date, and leaves them. They expire after 90 days, like those on any other node.

**Test.** `tools/attach-on-holder-bars-first-node`, `tools/stop-on-holder-bars-first-node` and `tools/attach-elsewhere-unbars-replaced-machine`.

**Found by.** An independent tester (a model).
