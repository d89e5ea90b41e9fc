# A freeze just before `creat` made that call fail

**Symptom.** The rank was about to create a file in a neighbour's directory.

**Cause.** The library made such a directory on demand, before the call, and the move came in between.

**Fix.** That code is gone. The two ranks move together.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** `process/freeze-before-create`.

**Found by.** The reviews of 0432b01.
