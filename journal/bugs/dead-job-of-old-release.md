# A dead job of an older release made commands say that several jobs run

**Symptom.** After an upgrade, with one node off, `ferry drain --job NAME` exited 1.

**Cause.** Every unreachable job of another release counted as running.

**Fix.** That release is asked, as it was already for a new job's name.

**Cost.** Such a command takes up to 5 s longer.

**Test.** `tools/dead-job-of-old-release-bars-commands`.

**Found by.** An independent tester (a model).
