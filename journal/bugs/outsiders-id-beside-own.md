# The unused id of an outsider's semaphore was lost in a program that also makes its own

**Symptom.** As in [outsiders-semaphore-id](outsiders-semaphore-id.md).

**Cause.** Code counted only if it had no call that gets an id.

**Fix.** The guess from symbols is gone: Perl has all the calls whether a script uses them or not, and Python shows none. Any object that the user may use [refuses the move](outsiders-semaphore-id.md).
The destination decides, so nodes that share one IPC namespace never refuse for this. Root counts as an ordinary user here, or each daemon's object would bar its moves.
To stop the job at a later use of an old id was not built, since a drain must not end a job.

**Cost.** An object that an earlier job has left, or that another job of the user has, bars a drain until `ipcrm` or `--accept ipc-objects`.

**Test.** `limits/outsiders-id-beside-own`, `limits/outsiders-id-in-perl`, `limits/semaphore-of-another-job` and `limits/semaphore-beside-stand-ins`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
