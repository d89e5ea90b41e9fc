# An agent's exit ended OpenSSL under a worker thread

**Symptom.** ThreadSanitizer reported a race in libcrypto at an agent's exit, in one of two runs.

**Cause.** Only the first TLS context asked OpenSSL not to clean up at exit. The request for the key comes earlier, and the contact file's worker now uses OpenSSL too.

**Fix.** The process asks before `main`.

**Cost.** None.

**Test.** `make sanitize`, as a race.

**Found by.** A developer, in a run of `make test`.
