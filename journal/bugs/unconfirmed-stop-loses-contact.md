# After a stop that the ranks had missed, no command found the job

**Symptom.** A launcher and a spare were cut off from the ranks, and the launcher got SIGTERM. It said that `ferry stop` ends the job. After the cut, that said that no job was running.

**Cause.** Since 24c26668 the launcher removed the contact of the job. With a `$FERRY_HOME` on each host, no agent could restore it.

**Fix.** The launcher keeps it if the ranks may have missed the stop.

**Cost.** The contact of a job whose hosts are all off stays until a command finds them up with no agent.

**Test.** `control/unconfirmed-stop-loses-own-contact`.

**Found by.** An independent tester (a model).
