# A read mapping was parted from a file whose directory had gone too

**Symptom.** The job's script linked a mapped file elsewhere, and removed its directory. After a drain the rank missed a later write, and exited 0.

**Cause.** The check took a file without a directory for a memfd.

**Fix.** It looks at the nearest directory above that exists.

**Cost.** None beyond the refusal, `nameless-files`.

**Test.** `limits/read-mapping-directory-removed`.

**Found by.** A tester of recent fixes.
