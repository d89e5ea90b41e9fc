# A directory that a neighbour had just removed barred a move

**Symptom.** Among nodes on one machine, a move was refused: "the destination lacks out.3/dump.13/data", although all saw that disk.

**Cause.** Another rank removed the directory between the source's look and the destination's. The destination could not find it, and so took
it for one of the source's own disk.

**Fix.** A missing directory counts as seen by both if the nearest one above it that exists is.

**Cost.** None.

**Test.** `FileDecisions.ADirectoryThatHasGoneFromASharedOneIsNotMissing`, and `tests/promises/run --seed 206577 shuttle`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
