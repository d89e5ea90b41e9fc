# A rank's removal took input that was staged again

**Symptom.** A moved rank removed its input, and the script staged it again on the first node. The new files were gone when the job ended, with status 0.

**Cause.** A file with equal contents counted as the one that had left.

**Fix.** A file of another identity that was made during the job stays, and ferry says so. On a node with a new agent or disk it still goes, since there it may be a prolog's copy of what the job has consumed. So it does without times of birth.

A wider fix (c2091068) was undone. It kept each file with another identity or time, also after a kill. But times do not say whether the staging or the rank's removal came first. After a prolog's copy or a `touch`, used-up tasks stayed, and the next run did them again with status 0 (`returns/used-input-stays-after-prolog`, `returns/used-input-stays-after-touch`).
`returns/restaged-after-kill` and its kin stay expected failures. Untried: move each doubtful file out of its directory, to `removed.ferry-ID`.

**Cost.** `--same-everywhere` input that was staged after the launch stays too.

**Test.** `home/restaged-input-removed`.

**Found by.** An independent tester (a model).
