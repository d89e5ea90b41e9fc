# One long path kept all files from coming home

**Symptom.** 125, with a message about threads and memory.

**Cause.** The staging directory's prefix took the path over `PATH_MAX`, and `std::filesystem` threw.

**Fix.** The return reaches every file from a descriptor of the root or of the staged tree. A later pass of a move syncs the whole file system in place of such a path.

**Cost.** None.

**Test.** `home/path-near-the-limit`.

**Found by.** An independent tester (a model).
