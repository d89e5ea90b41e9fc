# A move joined two ranks that used one file name

**Symptom.** Each read back the other's values, and the job exited 0.

**Cause.** Notes were compared only with neighbours at the source.

**Fix.** A rank does not join another if either writes where the other works. The refusal is `local-sharing`. A removal leaves a lasting mark on its
directory.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** `process/ranks-joined-on-one-disk`.

**Found by.** The reviews of 0432b01.
