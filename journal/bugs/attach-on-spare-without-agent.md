# The shutdown of a spare with no agent stopped the job

**Symptom.** `ferry attach` ran on a spare whose agent had died. `ferry drain --here` exited 0, and the shutdown's SIGTERM to the launcher stopped the job.

**Cause.** The launcher took SIGTERM for a shutdown only on a node that was drained or replaced.

**Fix.** A node that is out of touch counts too.

**Cost.** On such a node, SIGTERM ends only the launcher. `ferry stop` ends the job.

**Test.** `operator/attach-on-spare-without-agent`.

**Found by.** An independent tester (a model).
