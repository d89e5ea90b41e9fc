# A moved rank did not find a program or library that its new node had cached as missing

**Symptom.** `posix_spawnp` and `dlopen` failed with `ENOENT` for a file on a file server that existed.

**Cause.** The C library opens these paths by calls of its own, so they were not revalidated.

**Fix.** The wrappers of `execvp` and `posix_spawnp` revalidate the name in each directory of `PATH`. One of `dlopen` does so in the directories that the loader searches for its caller.

**Cost.** More requests to the server in the first minute after a move. Libraries that the loader finds for a program or for another library are still not revalidated.

**Test.** `test_file_servers.py`, `test_a_moved_rank_finds_programs_and_libraries_that_the_destination_has_cached_as_missing`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
