# Files that were taken from a waiting store were removed at home too

**Symptom.** The user tidied a spare with `find -delete`, and `ferry recover` removed the first node's own input. `systemd-tmpfiles` took a store whose agent had ended.

**Cause.** A store's changes were worked out anew at each try, so every gap counted as the job's removal. Only the agent's lock kept cleaners out.

**Fix.** A store that stays gets an inventory. If something of that is missing later, the rest goes home, nothing is removed there, and `recover` exits 1. A store that could not be delivered gets times of access 30 days ahead. A process that holds the lock was not tried, since Slurm would kill it. The store of a killed job has neither protection.

**Cost.** A list of the store's files on its disk. Files that have waited lose their times of access.

**Test.** `returns/spare-tidied-before-recover`, `returns/tmpfiles-takes-waiting-store`.

**Found by.** An independent tester (a model).
