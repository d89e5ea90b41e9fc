# An arrival replaced another rank's input

**Symptom.** A rank that had never moved went on with the arrival's version of a staged file, or lost it.

**Cause.** An original was replaced unless a process had it open or had written it.

**Fix.** A rank does not join another if either writes where the other works. The refusal is `local-sharing`.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** `process/neighbours-input-replaced`, `process/neighbours-input-removed`.

**Found by.** The reviews of 0432b01.
