# Ranks lacked their agent's TMPDIR if it was mounted after the agent's start

**Symptom.** A standing agent had a `TMPDIR` on a disk that was mounted later. No job's ranks inherited it, although the manual says that they do.

**Cause.** One value served the ranks and ferry's own scratch directories. It was empty if the agent could not write there at its start.

**Fix.** Ranks inherit the variable as it is. Only ferry's own directories fall back to `/tmp`.

**Cost.** Ranks also inherited a `TMPDIR` that did not exist, [which was a new bug](missing-tmpdir-of-login.md).

**Test.** The lab's `test_a_tmpdir_on_nfs_is_not_damaged_by_a_quota`.

**Found by.** `make lab`.
