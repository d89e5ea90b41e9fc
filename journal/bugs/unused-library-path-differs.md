# A directory of LD_LIBRARY_PATH from which nothing was loaded barred a drain

**Symptom.** The path led through a link that named another version on each node. The drain exited with 1: "the destination has a different file".

**Cause.** Each place that the loader [had tried in vain](library-earlier-in-search.md) was noted like any lookup, with every link on its way.

**Fix.** Such a place has a note of its own, with the whole path. The destination follows its own links, and must only have no file there.

**Cost.** Four notes for each library and each earlier local directory outside the system's, which a move looks up on both nodes.

**Test.** `limits/unused-library-path-differs` and `limits/unused-library-path-on-spare`.

**Found by.** A tester of recent fixes.
