# A key that a rank has changed in place stays behind

**Symptom.** A rank gave a key of its login new contents. After a drain it read those of the destination's login, and the job exited 0.

**Cause.** [The check for keys](own-keyring.md) compares their ids, and an update keeps the id. It does not look into keyrings within the inherited ones either.

**Fix.** The agent digests each key of its login, through keyrings at any depth, when the rank arrives and in the freeze. A key that is new, changed or gone needs `--accept credentials`.
A key that cannot be read, such as one of the type `logon`, counts only by its id: the program cannot read it either.

**Cost.** The kernel does not show who has changed a key. So a ticket in these keyrings that someone else has renewed needs the option too.

**Test.** `limits/key-changed-in-place` and `limits/key-in-nested-keyring`.

**Found by.** A review of the manual.
