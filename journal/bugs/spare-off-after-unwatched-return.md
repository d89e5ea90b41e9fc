# A node that had all its files back was refused while the old spare was off

**Symptom.** With a `$FERRY_HOME` on each host, a job ended well with no launcher. The spare was switched off, and the next `ferry run` said that the first node had not got its files back.

**Cause.** Since d48be0ad the launch asks the first node. Its log has the departure, but only the holder logs a receipt.

**Fix.** None yet, and none has been tried. The first node would have to log what it has taken. d48be0ad stays, since without it the next job could read outdated files.

**Cost.** None.

**Test.** `returns/spare-off-after-unwatched-return`, an expected failure.

**Found by.** An independent tester (a model).
