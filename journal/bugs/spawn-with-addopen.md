# Two ordinary ways of the C library wrote files without a note

**Symptom.** A file that `posix_spawn` had opened for its child stayed behind in silence. So did all that `system` and `popen`
wrote once the program had changed `LD_PRELOAD`.

**Cause.** Both work inside the C library, where no wrapper sees the `open` or the `execve`.

**Fix.** Each program notes the files that are open for writing as it starts. If the environment lacks ferry's library, the shell
of `system` and `popen` replaces itself by one that has it.

**Cost.** Each program that a rank starts lists its descriptors once.

**Test.** `process/spawn-with-addopen`, `process/system-without-preload`.

**Found by.** The reviews of 0432b01.
