# A directory with very many files made each drain run out of time

**Symptom.** stress-ng's `dirmany` makes files without end, so its drains must be refused. On a busy machine each took longer than the last, until they ran into
their 20 s and named no cause, or blamed a file system. Meanwhile it made more files than it could remove in its 20 s, and `make stress-ng` failed.

**Cause.** The forecast lists 10,000 entries, and leaves out a directory that has more. But it first looked at every entry of that directory: half a million here.

**Fix.** The walk stops reading a directory once that has too many names, and looks at none of them.

**Cost.** None.

**Test.** `LocalListing.AWalkLooksAtNoEntryOfADirectoryThatIsTooLargeForIt` in `image_test`; `make stress-ng STRESS_NG=dirmany`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
