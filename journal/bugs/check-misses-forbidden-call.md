# `ferry check` passed on a host that forbids calls which a move needs

**Symptom.** Under a filter against `pidfd_getfd`, the check passed and every drain was refused.

**Cause.** The trial process has no descriptors or files of its own.

**Fix.** The check makes that call. Of 35 further calls that were forbidden in turn, `syncfs` had the same effect and is made too, and `close_range` showed [another bug](launch-without-close-range.md).

**Cost.** None.

**Test.** `operator/check-misses-forbidden-call` and `operator/check-misses-syncfs`.

**Found by.** An independent tester (a model).
