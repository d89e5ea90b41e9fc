# Whoever can write in `$FERRY_HOME/jobs` as the user gets the job's key

**Symptom.** A file there is [the proof](key-on-file-server.md) for which an agent gives out the key. On plain NFS, root on any client can make it.

**Cause.** That directory is all that a command on a login node shares with the job.

**Attempt.** Agents were changed to take no such proof from a file server. `security/key-on-login-node` then failed: the user could no longer drain from a login node. And such a writer can still replace the kept release that agents execute, or the user's `authorized_keys`. The change was dropped, and the bug is open. A `FERRY_HOME` on each host's own disk avoids it.

**Test.** `security/key-on-login-node` shows it, since ferry cannot tell its command from such a writer's.

**Found by.** Not recorded. The manual stated it as a limit.
