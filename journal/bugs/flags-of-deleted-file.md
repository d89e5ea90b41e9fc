# `F_GETFL` of a deleted file lacked `O_NOFOLLOW` after a move

**Symptom.** As the title says. SQLite opens its temporary files so.

**Cause.** The copy had no name, and a path through `/proc` cannot be opened with that flag.

**Fix.** The destination makes the copy under a hidden name, opens it with the descriptor's flags, and removes the name at once.

Only one descriptor of a file is opened so. A second one [refuses the move](flags-of-second-descriptor.md).

**Cost.** Three more system calls for such a file.

**Test.** `limits/flags-of-deleted-file`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
