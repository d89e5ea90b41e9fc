# A rank's removal took input that was staged again

**Symptom.** A moved rank removed its input, and the script staged it again on the first node. The new files were gone when the job ended, with status 0.

**Cause.** A file with equal contents counted as the one that had left.

**Fix.** A file of another identity or time of modification stays, and ferry says so. The first fix spared only a file with a later time of birth, under the job's own agent. So the input still went after a kill, on a disk without times of birth, and when `cp` wrote into the old file.

In two cases ferry cannot know, and keeps the file as `NAME.before-ferry-ID`. On a disk that was wiped before the group's last change, it may be a prolog's copy of what the job has used up. And `cp -p` onto the old file sets only its time of change, as does a `chmod` that changes nothing.

**Cost.** A file that the script has only touched outlasts the rank's removal. So does `--same-everywhere` input that was staged after the launch.
`rsync` and `cp -n` leave the old file alone, so ferry still removes it. Stage input after `ferry recover`.

**Test.** In `home`: `restaged-input-removed`, `restaged-in-place`, `restaged-same-everywhere-removed`. In `returns`: `restaged-after-kill`, `restaged-without-times-of-birth`, `restaged-on-wiped-disk`.

**Found by.** An independent tester (a model).
