# `linkat` can name a file that a raw call has made with `O_TMPFILE` and `O_EXCL`

**Symptom.** After a move `linkat` succeeds, where it would have failed with `ENOENT`.

**Cause.** The kernel keeps that flag in the inode and shows it nowhere, so [the wrappers mark it](small-answers.md). A raw system call passes no wrapper.

**Still open.** The only test is `linkat` itself. A link that succeeds changes the file: once its name is removed again, no later link can succeed, so an aborted move would harm the program.
A link that fails for another reason, such as a name that is taken or too long, or another mount, gives the same error for both kinds. Taking an unmarked file for an exclusive one would
break the usual use of `O_TMPFILE`, which is to name the finished file. A refusal would bar every such program, for the sake of one that tries a link which it has itself forbidden.

**Test.** `tests/system/test_travelling_files.py -k raw_call`, which is expected to fail.
