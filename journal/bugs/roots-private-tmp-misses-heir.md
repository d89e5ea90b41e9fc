# Under job_container/tmpfs, root's files from /tmp miss the heir's /tmp

**Symptom.** After a hand-back, a rank of root's next run finds no restart file in `/tmp`, with status 0. The file is on the heir, in `BASE/n1`, and ferry names that path. An ordinary user's job is right.

**Cause.** Inferred from that message: for root the base disk is a root, and `/tmp` is a bind mount of a directory in it that has the node's name. The files keep their paths in that root, and the heir's `/tmp` is another directory.

**Fix.** A store's record lists the bind mounts through which the ranks saw its root. The heir looks up which of its own directories each of those paths shows, and gives the files their names in that one.

**Cost.** None.

**Test.** `sites/roots-private-tmp-misses-heir`. It needs a `TMPDIR` outside `/tmp`.

**Found by.** An independent tester (a model).
