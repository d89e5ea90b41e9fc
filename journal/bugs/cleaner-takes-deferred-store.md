# systemd-tmpfiles took a store that waited for another job or a failed disk

**Symptom.** A cleaner that goes by age took the only copy of a job's output from the spare.

**Cause.** Only a store whose delivery had failed got times of access in the future. A deferred one did not, and one that was held back for a failed disk got no inventory either.

**Fix.** Both are prepared to wait in the same way.

**Test.** `late/tmpfiles-takes-deferred-store`, `late/tmpfiles-takes-store-of-failed-disk`.

**Found by.** An independent tester (a model).
