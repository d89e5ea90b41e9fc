# Ranks with a common read-only directory could not be drained

**Symptom.** An ordinary user's ranks on one node each wrote a file into one directory, and made that read-only. Each drain was aborted: "cannot put disk/out/1 in place: Permission denied".

**Cause.** Each arrival renames its files, and then gives the directories their modes. The first one took the right to write away from the others.

**Fix.** An arrival that may not rename a file makes the directory writable for that one call, and tries again.

**Cost.** Two calls of `chmod` for each such file. An agent that dies between them leaves the directory writable for its owner.

**Test.** `process/group-read-only-directory`.

**Found by.** A tester of the core.
