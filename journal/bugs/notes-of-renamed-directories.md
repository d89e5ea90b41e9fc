# A rank with a hundred files was refused for having too many

**Symptom.** A rank wrote each restart into a new directory, renamed that, and removed the one before. After 131,072 files it
could never move again.

**Cause.** A note is removed with its path, but these files were removed under other paths. So are files that another process
removes. The notes filled their tmpfs.

**Fix.** When that is full, the notes of paths that no longer exist are removed. They count as lost only if that leaves room for
fewer than 1,024.

**Cost.** The call that finds the notes full looks at each of them once.

**Test.** `process/notes-of-renamed-directories`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
