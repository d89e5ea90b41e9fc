# Input below a name that listings omit was not compared

**Symptom.** A move succeeded although the destination had another file where the rank had read one: in a stranger's directory within a sticky one, or among the
settings of a home directory that lay below the rank's working directory.

**Cause.** A file needs no note if a directory above it is compared as a whole. That comparison leaves such names out.

**Fix.** For the preloaded library, a tree ends at each name that its listing omits. What the rank uses beyond gets its own note.

**Cost.** One more `access` for each directory above one that the rank uses for the first time.

**Test.** `tests/system/test_unseen_input.py -k 'no_listing_shows or settings'`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
