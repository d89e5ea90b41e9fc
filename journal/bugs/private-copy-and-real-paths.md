# A moved group and the real paths do not act as one directory

**Symptom.** After a move:

- `rm -rf case`, with `--same-everywhere case/input`, removes the spare's input and then fails with `EBUSY`. The first node keeps its own.
- `cp -al input run2` of such input fails with `EXDEV`.
- `tar` by the script fails on the closed directory of a store.
- A wrapper does not see what the launcher has added to its log on the first node.
- A `SELECT` at home on a moved rank's SQLite database in WAL mode ends the job with 125. Both versions are kept.

**Cause.** The group has a private copy. Paths that stay behind are mounts in it.

**Fix.** The first two cannot occur, since such input [is read-only from the launch](../read-only-input.md). The others are open. Two earlier ways to keep the spare's input failed:

- **A read-only mount** was built, in `prepare_binds`. The spare kept its input, but `rm -rf` failed with `EROFS`, and so did a moved rank that writes a cache beside its input, which the manual allows. It was taken out.
- **An overlay** on the spare's input was tried by hand, in a user namespace. The input stayed, and `rm -rf` still failed with `EBUSY`. Renaming a directory in it now failed with `EXDEV`. Its upper layer would also be an only copy that no move carries.

Neither removes the first node's input, as `mpirun` would have. These were only reasoned about:

- Hard links to the destination's input, in place of the mount, would mend the first two. But the ranks would no longer see a file that is renewed or added there, as the manual promises, and a removal would have to delete files at home that ferry has never read.
- A store that can be listed lets `tar` pass, but opens the only copy to the user's cleaners.
- The last two need the first node and the copy to be one file while they are on two machines, one of which may be off.

**Cost.** None.

**Test.** `home/store-seen-by-script`, `home/wrapper-reads-launchers-log` and `home/database-read-at-home`, which are expected to fail.

**Found by.** An independent tester (a model).
