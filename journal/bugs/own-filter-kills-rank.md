# A rank's seccomp filter killed it for ferry's calls

**Symptom.** A drain ended the job with 159, if one thread had a filter, or with `--accept confinement`.

**Cause.** The stub ran in a thread before anything had looked at that thread's filter.

**Fix.** Before a thread's first call for ferry, a filter that it has not inherited is suspended through ptrace. If the kernel does not allow that, the move is refused. Every thread is also checked before the rank is stopped.

**Cost.** An ordinary user's rank with its own filter no longer moves, even if that filter is harmless. Only root can read a filter.

**Test.** `state/threads-filter-kills-rank` and `state/own-filter-kills-rank`.

**Found by.** An independent tester (a model).
