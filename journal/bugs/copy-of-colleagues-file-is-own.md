# A moved rank could link and change its copy of a colleague's read-only file

**Symptom.** At home the kernel refuses `ln` of, and a write to, a file of another user's that the user may only read. After a move both succeeded.

**Cause.** An ordinary user's copy is the user's own. `chown` to the colleague fails with `EPERM`, and a user namespace maps only the user.

**Fix.** The copy's rule in the table of inode numbers says that its original was read-only. The library's `open`, `fopen`, `link`, `chmod`, `truncate`, `access` and its calls for times and attributes then fail as the kernel would. The time of birth tells the copy from a new file with its inode.
Two ways to have the kernel refuse were tried by hand, as an ordinary user, and each breaks a plain script:

| Way | Write | Link | What it breaks |
|---|---|---|---|
| The copy gets the mode 444 | Fails | Succeeds | `cp input work; echo x >>work` fails with `EACCES`, since `cp` passes the mode on. At home it works |
| A read-only mount on the copy | Fails | Fails | `mv` and `rm` fail with `EBUSY`. At home they work in the user's own directory |

The link had been taken for a limit, on the wrong guess that only the kernel could refuse it.

**Cost.** A rank that has such a copy makes one `statx` more in each such call, and up to three where a name is made or removed.

**Test.** `home/link-to-colleagues-file`, `home/colleagues-file-keeps-its-properties` and `home/colleagues-file-stays-read-only`.

**Found by.** Generated sequences, written by an independent tester (a model).

**Limit.** Only the kernel could stop a static program, or a call that the library does not wrap, such as `fchmod`. Both ways above failed at that. A write to the copy then [stays in the store](colleagues-file-replaced.md), and ferry says so.

**Writable files, and directories.** The first fix left these out. A rank's `mv` in the copy of a colleague's sticky directory then succeeded, and the job ended with 125 because the return could not repeat it.
The rule now has two levels: what only an owner may do, and writing. A call that makes or removes a name asks the rule of its directory, but only once the name is known to be free or taken, since `mkdir -p` and `rm -f` rely on the kernel's order of errors.
A copy that may be written changes its time of modification, so the rule keeps the copy's own time of birth. On a disk without such times, the guard of a copy ends with its first change.
`touch -d` and `cp -p` use `futimens`, so they still succeed on a copy that may be written. The test is `home/colleagues-directory-keeps-its-names`.
