# An early copy lacked the rank's lock, so the script archived an unfinished file

**Symptom.** A model kept a month's NetCDF-4 file open, and so locked. Its script archived each file as soon as it could read it. After a drain the archive had one day of four, with status 0.

**Cause.** The file rested between two days, and so counted as finished. Its copy had no lock.

**Fix.** A file on which a rank holds an exclusive lock gets no copy until that is released. It keeps no other file waiting.

**Cost.** A log that its writer keeps locked cannot be followed on the first node. A file that was already open at the drain stays there without a lock.

**Tests.** `clients/locked-history-is-saved-unfinished`.

**Found by.** An independent tester (a model).
