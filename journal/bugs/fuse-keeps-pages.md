# A rank that returned read old contents from FUSE

**Symptom.** With `kernel_cache`, a rank that returned to a node read a file as it had been there, although it had since rewritten it elsewhere with the same size. It also ran the old program.

**Cause.** The first open after a move dropped cached pages only on NFS, and running a program passes no wrapper of `open`.

**Fix.** The pages are dropped on FUSE too, and before a program is run or a library is loaded.

**Cost.** After a move, the first use of each file on FUSE reads it from the server.

**Test.** `tests/system/test_file_servers.py -k fuse_has_kept`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
