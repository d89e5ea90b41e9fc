# A launcher that inherited a blocked SIGCHLD never ended

**Symptom.** The job ran and printed everything, and `ferry run` then waited for agents that had exited.

**Cause.** It reaps on SIGCHLD, and kept the signal mask of its caller.

**Fix.** `main` clears the mask.

**Cost.** None.

**Test.** `security/sigchld-blocked`.

**Found by.** The reviews of 0432b01.
