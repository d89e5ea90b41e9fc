# A move destroyed another file that had a large original's size and time

**Symptom.** A rank changed or removed a staged file of over 64 MiB. The destination had other contents under that name, with the same size and time. The move replaced or removed that file.

**Cause.** Beyond 64 MiB, and 256 MiB in all, the process did not read an original, and those two stood for its contents.

**Fix.** Only the contents count. A process reads up to 4 GiB of originals, 64 MiB at a time so that it can be frozen in between. A copy of any further one refuses the move.

**Cost.** The first open for writing, or the removal, of a large file that the rank has not written reads all of it: about 0.35 s for each GiB in the page cache, by
[the earlier measurement](../staged-input.md). The destination reads its copy. Beyond 4 GiB, `cp -p` no longer helps, and the copy must be removed by hand. A message has changed.

**Test.** `tests/system/test_unseen_input.py -k another_large_file`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
