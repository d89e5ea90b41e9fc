# A moved rank could link and change its copy of a colleague's read-only file

**Symptom.** At home the kernel refuses `ln` of, and a write to, a file of another user's that the user may only read. After a move both succeeded.

**Cause.** An ordinary user's copy is the user's own. `chown` to the colleague fails with `EPERM`, and a user namespace maps only the user.

**Fix.** The copy's rule in the table of inode numbers says that its original was read-only. The library's `open`, `fopen` and `link` then fail as the kernel would. The time of birth tells the copy from a new file with its inode.
Two ways to have the kernel refuse were tried by hand, as an ordinary user, and each breaks a plain script:

| Way | Write | Link | What it breaks |
|---|---|---|---|
| The copy gets the mode 444 | Fails | Succeeds | `cp input work; echo x >>work` fails with `EACCES`, since `cp` passes the mode on. At home it works |
| A read-only mount on the copy | Fails | Fails | `mv` and `rm` fail with `EBUSY`. At home they work in the user's own directory |

The link had been taken for a limit, on the wrong guess that only the kernel could refuse it.

**Cost.** A rank that has such a copy makes one `statx` more in each open for writing.

**Test.** `home/link-to-colleagues-file` and `home/colleagues-file-stays-read-only`.

**Found by.** Generated sequences, written by an independent tester (a model).

**Still open.** The library does not wrap `chmod`, `utimensat` or `truncate`, and a static program goes past it. A write to the copy then [stays in the store](colleagues-file-replaced.md), and ferry says so.
