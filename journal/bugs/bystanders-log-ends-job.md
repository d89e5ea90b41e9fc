# A bystander's log ended a healthy job with 125

**Symptom.** A drained node came back with an empty disk, and another program of the user's went on with its log.

**Cause.** Any other version of a file that was written during the job passed for input that a prolog had staged over the job's output.

**Fix.** A prolog has ended. So a file that is open for writing keeps its name. The group's version is saved in `removed.ferry-ID`. A note at the move of the files that only outsiders have open was not built, since a cron job has its log closed at that moment.

**Cost.** A log that is closed at the return still gives 125 (`files/closed-log-on-new-disk`, expected to fail).

A first form, in bc0e6fa5, also took a small file for a log if its last write came two seconds after its birth. A second reader (a model) showed that input which two prologs stage looks the same, and then kept the name of the job's restart file with status 0 (`files/input-staged-twice-passes-for-log`). So that part is undone.

**Tests.** `audit/bystanders-log-on-new-disk`.

**Found by.** An independent tester (a model).
