# A key that a rank has changed in place stays behind

**Symptom.** A rank gave a key of its login new contents. After a drain it read those of the destination's login, and the job exited 0.

**Cause.** [The check for keys](own-keyring.md) compares their ids, and an update keeps the id. It does not look into keyrings within the inherited ones either.

**Fix.** None was tried. The kernel does not show who has changed a key, and some kinds cannot be read at all. A comparison of contents would also refuse the ranks of every login whose
ticket has been renewed.

**Test.** `limits/key-changed-in-place`, which is expected to fail.

**Found by.** A review of the manual.
