# One file that a waiting store had lost cancelled all of the job's removals

**Symptom.** A cleaner took a core file from a store. `ferry recover` exited 1 once and then 0, and the first node still had the lock file that the job had removed.

**Cause.** [Such a store](gaps-in-waiting-store.md) removed nothing at home, since an old name may be the last of a lost file.

**Fix.** The inventory tells the job's removals from the cleaner's. The job's now take the name away, and the file is kept as `NAME.before-ferry-ID`.
To delete all but a lost file's old names was rejected: after `gzip input`, nothing ties the lost `input.gz` to `input`.

**Cost.** The user has to remove those files.

**Test.** `late/lost-core-file-cancels-removals`.

**Found by.** An independent tester (a model).
