# A child that was killed during the pin probe lost its status

**Symptom.** `waitpid` failed with `ECHILD`, which Python takes for status 0.

**Cause.** The probe has the rank ignore `SIGCHLD`, so that its own children leave no trace. The rank's children are traced then, and a parent learns of a traced child's end only when the tracer waits for it. The tracer did, since it waited for any process.

**Fix.** While it runs calls in one process, the tracer leaves the ends of others unread. `CLONE_PARENT` was not taken, since it would give a wrapper script a child that it has not started.

**Cost.** While such an end is unread, the tracer polls, every 20 µs at most.

**Test.** `state/killed-child-loses-its-status`.

**Found by.** An independent tester (a model).
