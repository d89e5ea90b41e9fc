# While a rank was bound, `lockf` on /dev/null blocked every process of the machine

**Symptom.** A program whose log or lock file was set to /dev/null waited for its own agent for ever.

**Cause.** Agents claimed CPUs by locks on bytes of /dev/null, and a lock of the whole file covers those.

**Fix.** The claims are on /dev/full, which no program can use as a log.

**Cost.** Jobs of an older ferry on the same machine do not see the new claims.

**Test.** `security/lock-on-dev-null`.

**Found by.** The reviews of 0432b01.
