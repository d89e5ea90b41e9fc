# A directory behind one that cannot be listed stayed behind

**Symptom.** A job worked in `/var/scratch/17/run`, and `/var/scratch` had the mode 711. The drain exited 0 and carried only `run`. The rank's `../log` lost its earlier lines, and the later ones stayed on the spare.

**Cause.** The search for roots passes over a system directory that it cannot list, since most machines have some. So the working directory became the root, and not the highest directory that the user may write.

**Fix.** The search and the walk go on through such a directory, on the way to the working directory, `TMPDIR`, each `--local-dir`, and each absolute path in a variable or an argument. The kernel lets an ordinary user neither list nor watch that directory, and a refusal for each would bar drains on ordinary machines. So the library also leaves a note when a rank opens a file there, for reading too.

**Cost.** All of that highest directory travels, as it would if its parent could be listed. Each open of a local file takes a `readlink` more, and the first in a directory an `access` for each one above it.

**Test.** `returns/directory-behind-unlistable-system-one`, `returns/directory-behind-unlistable-one`, `returns/input-read-behind-unlistable-directory` and `returns/input-behind-unlistable-directory`.

**Found by.** An independent tester (a model).

**Limit.** A name that nothing has given ferry before the move cannot be found, since the kernel refuses the user both a listing and a watch. A job that first reads there after the move, or whose static program has written there, leaves the same traces as one that never goes there. To refuse both would bar every drain on a machine with such a directory.
