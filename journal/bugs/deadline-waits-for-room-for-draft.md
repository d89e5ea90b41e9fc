# A rank was left on a dying node for want of room for its next checkpoint

**Symptom.** The only destination [could not have replaced the rank's largest output](outdated-files-fill-disk.md). It refused the rank before a deadline too.

**Cause.** A drain gives up past peaks of memory when no node takes its ranks in time. This peak on a disk was not among them.

**Fix.** Whatever accepts peaks of memory accepts this one.

**Cost.** The rank's next write there may fail. It would have been lost for certain if it had stayed.

**Test.** `sites/deadline-waits-for-room-for-draft`.

**Found by.** A developer (a model), by reading.
