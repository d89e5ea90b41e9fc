# A job ended with 125 for a file that another model had replaced twice

**Symptom.** A long job was away from a node that rebooted. Two runs of another model were drained from that node and came home. The long job then called its outdated duplicate of their file its own.

**Cause.** The note of the second return forgot which version the first had replaced.

**Fix.** A return that replaces the last return's version keeps the start of that chain.

**Cost.** None.

**Test.** `returns/two-later-jobs-and-a-reboot`.

**Found by.** An independent tester (a model).
