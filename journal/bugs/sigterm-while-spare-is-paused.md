# SIGTERM to one agent stopped the job

**Symptom.** The only node with ranks got SIGTERM while the spare was out of touch for some seconds. The job ended by "SIGTERM to all its agents".

**Cause.** `wants_to_go_on` counted a silent spare as quitting.

**Fix.** An open node counts until the node timeout has passed since the signal.

**Cost.** With a dead spare, SIGTERM to all other agents ends the job only after the node timeout.

**Test.** `control/sigterm-while-spare-is-paused`.

**Found by.** The reviews of 0432b01.
