# `linkat` could name a file that a raw call had made with `O_TMPFILE` and `O_EXCL`

**Symptom.** After a move `linkat` succeeded, where it would have failed with `ENOENT`.

**Cause.** The kernel keeps that flag in the inode and shows it nowhere, so [the wrappers mark it](small-answers.md). A raw system call passes no wrapper.
The only probe is `linkat` itself, and a link that succeeds changes the file for good.

**Fix.** The wrappers mark both kinds, and a file with no mark needs `--accept nameless-files`. A note covers the moment between the open and the mark.
If a move comes in that moment, the wrapper opens another file.

**Cost.** Two more system calls for each such open. A raw call without `O_EXCL`, as in a static program, is refused too while its file is open.

**Test.** `tests/system/test_travelling_files.py -k o_tmpfile`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
