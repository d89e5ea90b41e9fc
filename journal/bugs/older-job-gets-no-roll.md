# No roll without a reboot was accepted for a job of an older release

**Symptom.** After an upgrade from 0.3.0, the old line exited 2 for want of `--no-reboot`, and the new line exited 2 in the job's release, which lacks that option.

**Cause.** The command judged its options before it knew the job's release.

**Fix.** A line that this release finds wrong goes to the job's release, if that is another. So the line that worked before the upgrade still works. No code knows what an old release accepts.

**Test.** `files/old-job-cannot-be-rolled`, with `OLD_FERRY`.

**Found by.** An independent tester (a model).
