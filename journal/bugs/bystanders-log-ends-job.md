# A bystander's log ended a healthy job with 125

**Symptom.** A drained node came back with an empty disk, and another program of the user's went on with its log.

**Cause.** Any other version of a file that was written during the job passed for input that a prolog had staged over the job's output.

**Fix.** A prolog has ended, and writes a small file at once. So a file that is open for writing, or that was begun after the move and has grown slowly for two seconds, keeps its name. The group's version is saved in `removed.ferry-ID`. A note at the move of the files that only outsiders have open was not built, since a cron job has its log closed at that moment.

**Cost.** A log that was written only once on the new disk still leaves the traces of a prolog, and gives 125.

**Tests.** `audit/bystanders-log-on-new-disk`, `files/closed-log-on-new-disk`.

**Found by.** An independent tester (a model).
