# A watch or a tender that died, or a borrow command that hung, went unnoticed

**Symptom.** The next notice ended the job.

**Cause.** Nobody watched them, and the command had no time limit. A failed `scancel` was not repeated either.

**Fix.** The launcher starts its watch again, and so does one that has attached. Each launch says if the tender has died. The command is killed after 15 minutes, and the `scancel` is repeated.

**Cost.** None. [A dead tender comes back too](dead-tender-stays-dead.md), since a later fix.

**Test.** `test_a_watch_that_dies_runs_again` and `test_the_watch_of_an_attached_launcher_runs_again_too`. The other three have none.

**Found by.** An independent tester (a model).
