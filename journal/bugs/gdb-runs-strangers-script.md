# Root's gdb ran the process owner's Python

**Symptom.** Root attached with ferry's stand-in for gdb to a user's process, and gdb ran a script of that user's.

**Cause.** The stand-in set gdb's sysroot to `/proc/PID/root` for any process. gdb read a file there, from the user's own mounts, but judged
it by the same path in its own.

**Fix.** The sysroot is set only for a process of the caller's own user. Root can enter any mount namespace, and gets plain gdb.

**Cost.** None.

**Test.** `security/gdb-runs-strangers-script`.

**Found by.** The reviews of 0432b01.
