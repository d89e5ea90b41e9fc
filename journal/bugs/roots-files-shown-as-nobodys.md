# ssh and winbind distrusted root's files

**Symptom.** With no move, `ssh` in an ordinary user's rank exited with "Bad owner or permissions" for a file in `/etc/ssh/ssh_config.d`. `wbinfo -p` got no answer.

**Cause.** The rank's user namespace maps only the user, so `stat` gave 65534 for root.

**Fix.** None. This attempt (57f013a7) was undone: The [owner service](../groups-and-acls.md) tells a file's owner in the same reply as its group.

An independent tester (a model) showed a worse bug. Each such `stat` held a socket for a moment. Threads that kept asking barred every drain, and a child that was forked meanwhile barred it for good (`apps/threads-stat-roots-file`, `apps/fork-during-stat-of-roots-file`). By the code, users with other groups have that bug still.

**Cost.** None now. Of the attempt: A user with no other groups now also pays for each `stat` of another's file: 107 µs against 5 µs, in one run on a busy machine. A twin cannot ask the service. User 65534 still sees all files as its own.

**Test.** `apps/ssh-refuses-sites-settings`, and `apps/winbind-distrusts-its-socket` where winbind is installed. These cases are expected failures.

**Found by.** An independent tester (a model).
