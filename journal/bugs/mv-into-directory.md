# After `mv dir existing/`, a move carried off and hid all files of `existing/`

**Symptom.** A drain copied files that the job had never touched, and renamed them as stale. With the same files staged at the
destination, every drain was refused.

**Cause.** `mv` first tries a rename that fails. The note of the new name, here for a whole tree, was written before the call and
stayed. So did that of a `mkdir`, `symlink` or `link` that found its name taken.

**Fix.** A call that must fail because its name is taken gets no note, so a freeze in the middle finds none either. A rename that
fails for another reason takes its note back. A `mkdir` of a directory that exists is still noted, since the rank relies on it.

**Cost.** One more system call for each new name, and three or more for a rename.

**Test.** `process/mv-into-directory`, `process/mv-into-staged-directory`, `process/link-in-the-way`.

**Found by.** The reviews of 0432b01.
