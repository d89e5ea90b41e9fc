# A bystander's log ended a healthy job with 125

**Symptom.** A drained node came back with an empty disk, and another program of the user's went on with its log.

**Cause.** Any other version of a file that was written during the job passed for input that a prolog had staged over the job's output.

**Fix.** A prolog has ended. So a file that is open for writing keeps its name. The group's version is saved in `removed.ferry-ID`. A note at the move of the files that only outsiders have open was not built, since a cron job has its log closed at that moment.

**Cost.** A log that is closed at the return still gives 125 (`files/closed-log-on-new-disk`, expected to fail).

A first form, in bc0e6fa5, also took a small file for a log if its last write came two seconds after its birth. A second reader (a model) showed that input which two prologs stage looks the same, and then kept the name of the job's restart file with status 0 (`files/input-staged-twice-passes-for-log`). So that part is undone.

**Tests.** `audit/bystanders-log-on-new-disk`.

**Found by.** An independent tester (a model).

## Why a closed log cannot be told

Take a file that was written on the first node during the job, before the move, and that has other contents and a new inode after that node's reboot. Either a cron job has written both versions, or a rank has written the first and a prolog the second.
In the first history the node's version must keep the name, and in the second the group's. Whatever times and contents the cron job leaves, the prolog can leave too. Only the writer of the first version differs, and [nothing tells an ordinary user who that was](../ties.md#nobody-can-tell-who-wrote).
So both versions are kept and the status is 125. `--same-everywhere` for the log's directory avoids it.
