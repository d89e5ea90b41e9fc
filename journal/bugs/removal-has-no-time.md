# A removal during a move, or in a late directory, had no time

**Symptom.** The script touched a file, and much later a moved rank removed it. The file stayed, with 125, if the removal came during a further move or lay beyond the first 512 directories.

**Cause.** [The times](../ties.md#a-removal-and-a-write-of-the-same-contents-at-home) came only from inotify, and went along only in a move's first pass.

**Fix.** Any moment at which the name was still there is a lower bound. A move now sends its own beginning as the time of all names that are left, and each look for early copies notes its predecessor's time for the names that have gone since.

**Cost.** A move's first pass looks up each name that left once more, while the ranks run. A removal in the second before a move may still have only an older time.

**Test.** `files/removal-has-no-time`.

**Found by.** A developer (a model), by reading.
