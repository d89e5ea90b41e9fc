# A file that root had staged in a shared directory could not be replaced after a move

**Symptom.** Root had staged a restart file at the top of a disk with the mode 775. After a drain, the rank's `mv draft restart` failed with `EBUSY`. If the rank had renamed the file before the drain, neither name existed after it.

**Cause.** Other users' entries in a shared directory stay, and the destination's own are mounted in their places. A mount point cannot be replaced. A name that the source lacks is hidden, and nothing carried the new one.

**Fix.** In a shared directory that is not sticky and that the user may write, a file of root's travels if it has changed during the job, or has been read before the drain's first walk. So does a file of any owner that a variable or an argument names. The rest stay, since a machine's own files lie there too.

**Cost.** Such input now takes room and time in a drain, and its copy has another owner, with a warning. `--same-everywhere` leaves it out.

**Test.** `returns/staged-restart-replaced-on-shared-disk`, `returns/staged-input-renamed-on-shared-disk`, `returns/colleagues-restart-replaced-on-shared-disk`. `returns/unused-trees-stay` shows what must not travel.

**Found by.** An independent tester (a model).

**Limit,** after [an attempt](../remedies-for-file-limits.md#removed). A read that sets no time of access is not seen, as under `noatime`, or under `relatime` within a day of an earlier one. Directories, and other users' files that the job does not name, are still mount points. To carry every such file would take the files of a whole project's directory along, and `returns/unused-trees-stay` forbids that. Times do not tell the job's use of a colleague's file from the colleague's own.
