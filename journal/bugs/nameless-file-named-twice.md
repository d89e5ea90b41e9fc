# After a move, `linkat` could name a file from `O_TMPFILE` a second time

**Symptom.** A rank named such a file, removed the name, and moved. Another `linkat` succeeded, where it would have failed with `ENOENT`.

**Cause.** The first link clears a flag in the inode that the kernel shows nowhere, and [the mark](small-answers.md) stayed as the open had set it.

**Fix.** When `linkat` has named a file without links, its wrapper marks each of the process's descriptors of that file as exclusive.

**[A limit](../harmless-changes.md).** A raw system call passes no wrapper, and a process that does not share the descriptor cannot mark it. The only probe is a link, which changes the file for good.
Links that must fail were tried as probes, on ext4 and tmpfs: to a name that exists or is too long, to another file system, and into an immutable or a removed directory. Each gave the same error for both kinds of file,
since the kernel tests the flag last. The name in `/proc` is the same too. To refuse every such file would bar all ranks that use `O_TMPFILE`.

**Cost.** One more system call for each `linkat` with flags, and a listing of the descriptors if it names such a file.

**Test.** `limits/nameless-file-named-twice`.

**Found by.** The fixer of an earlier bug, by reading.
