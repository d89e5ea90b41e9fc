# A program that the rank had run was not compared

**Symptom.** A rank ran a tool from its node's own disk now and then. After a move it ran another version, or found none.

**Cause.** The wrappers of `exec`, `posix_spawn` and `dlopen` left no note. A tool counted only while it ran, or if a shell had looked it up.

**Fix.** They note the name, and each one that a search of `PATH` tries. The program's directory does not count as a whole.

**Cost.** Such a move needs `--accept local-files`. A search of `PATH` makes a few more system calls for each directory.

**Test.** `tests/system/test_local_directories.py -k has_run`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
