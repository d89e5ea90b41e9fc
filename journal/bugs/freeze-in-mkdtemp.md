# A freeze between a call and its note lost the call's effect

**Symptom.** After a move, a directory from `mkdtemp` was gone, or a staged file that had just been removed was back.

**Cause.** Both were noted only after the system call, and a freeze takes effect just as one returns.

**Fix.** The library chooses the temporary name itself, and notes it before `mkdir`. An original
is marked as removed before the call, and the mark counts only while the file is absent.

**Cost.** None.

**Test.** `process/freeze-in-mkdtemp`, `process/freeze-in-unlink`.

**Found by.** The reviews of 0432b01.
