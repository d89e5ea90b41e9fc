# A moved rank may link and change its copy of a colleague's read-only file

**Symptom.** At home the kernel refuses `ln` of, and a write to, a file of another user's that the user may only read. After a move both succeed.

**Cause.** An ordinary user's copy is the user's own. `chown` to the colleague fails with `EPERM`, and a user namespace maps only the user.

**Fix.** None for the link: the kernel lets an owner link any file, whatever its mode. The link comes home as a file of the user's, and the colleague's file is not changed.
Two ways to take the rights away were tried by hand, as an ordinary user, and each breaks a plain script that works today:

| Way | Write | Link | What it breaks |
|---|---|---|---|
| The copy gets the mode 444 | Fails | Succeeds | `cp input work; echo x >>work` fails with `EACCES`, since `cp` passes the mode on. At home it works |
| A read-only mount on the copy | Fails | Fails | `mv` and `rm` fail with `EBUSY`. At home they work in the user's own directory |

**Cost.** None. A write to the copy [stays in the store](colleagues-file-replaced.md), and ferry says so.

A second reader (a model) has checked this proof, and it holds for the link. It does not cover the write, which stays a known issue.

**Test.** `home/link-to-colleagues-file` expects the link.

**Found by.** Generated sequences, written by an independent tester (a model).
