# The library in a script's programs broke three kinds of them

**Symptom.** In a script of `ferry sbatch`, a program with musl exited 127. One with AddressSanitizer and default options of its own exited 1. An `ssh` that was a link lost its name. A login also waited for a controller that was away, and one on a namesake of a node in another domain was redirected.

**Cause.** The library imported a fortified function that musl lacks. The program's defaults hid the library's. The real program was started under its resolved path. Each login asked Slurm, and any domain was cut off.

**Fix.** The library imports only what musl has too, and does nothing there. The script's `ASAN_OPTIONS` turns the check off as well. `ssh` keeps its name. The record of the roles answers where it can, and only this host's own domain counts.

**Cost.** An `ssh` with musl does not follow a node. A script that writes `${LD_PRELOAD:-default}` still does not get its default, which no library in that variable can avoid. A 32-bit program prints a warning.

**Tests.** `batch/musl-program-does-not-start`, `batch/sanitized-tool-does-not-start`, `batch/linked-ssh-loses-its-name`, `batch/ssh-waits-for-controller` and `batch/ssh-to-namesake-is-redirected`.

**Found by.** An independent tester (a model), before it was released.
