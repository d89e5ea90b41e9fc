# The unused id of an outsider's semaphore was lost in a program that also makes its own

**Symptom.** As in [outsiders-semaphore-id](outsiders-semaphore-id.md).

**Cause.** Code counted only if it had no call that gets an id.

**Fix.** The program counts with such a call too, unless it is in `/usr/bin`.

**Still open.** A library or an interpreter that has both calls, or finds them at run time. No fix is possible. The id is only a number in memory. Perl has all the calls whether a script uses
them or not, and Python shows none. Nor can a later use be stopped: every node numbers from 0,
so an id from the old node looks like one that a neighbour has just made on the new one.

**Cost.** Such a program needs `--accept ipc-objects` while the node has any object of that kind that the user may use.

**Test.** `limits/outsiders-id-beside-own`, and `limits/semaphore-of-another-job` for the ranks that must still move. `limits/outsiders-id-in-perl` is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
