# `F_GETFL` of a deleted file's second descriptor lacked `O_NOFOLLOW` after a move

**Symptom.** As the title says.

**Cause.** Only [one descriptor](flags-of-deleted-file.md) of such a file is opened with the flag, and the comparison of the rebuilt descriptors ignored `O_NOFOLLOW` and `O_TMPFILE`.

**Fix.** The comparison covers both. Any descriptor that would lose one needs `--accept attributes`.

**Cost.** Such ranks moved before. So did one with a nameless file that has either flag, and that the destination can keep only in memory.

**Test.** `limits/flags-of-second-descriptor`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
