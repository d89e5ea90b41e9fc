# A cached file was taken for the rank's own, and a data set there used up the notes

**Symptom.** Another process updated a file below `.cache` that the rank had read. A move was then refused for an equal copy, or took the file away from the source.
A rank that had read 33,000 files with long paths there could never move.

**Cause.** [The read](cache-bars-a-drain.md) left the note of an open for update, for which any change is the rank's write. There was one for each file, with no bound.

**Fix.** Such a read has a note of its own kind. Once a rank has 8,192 notes, its further caches are directories like any other.

**Cost.** From then on a spare must have those caches too.

**Test.** `tests/system/test_local_directories.py -k 'data_set or cached_file'`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
