# A directory behind one that cannot be listed stayed behind

**Symptom.** A job worked in `/var/scratch/17/run`, and `/var/scratch` had the mode 711. The drain exited 0 and carried only `run`. The rank's `../log` lost its earlier lines, and the later ones stayed on the spare.

**Cause.** The search for roots passes over a system directory that it cannot list, since most machines have some. So the working directory became the root, and not the highest directory that the user may write.

**Fix.** The search goes on through such a directory, on the way to the working directory, `TMPDIR` and each `--local-dir`.

**Cost.** All of that highest directory travels, as it would if its parent could be listed.

**Test.** `returns/directory-behind-unlistable-system-one`.

**Found by.** An independent tester (a model).

**Still open.** If none of those leads through it, and it lies in a shared root or a system directory, the user's files behind it still stay behind (`returns/directory-behind-unlistable-one`). The agent cannot learn their names: the kernel lets an ordinary user neither list nor watch that directory, and a rank keeps no notes of the local files that it has closed. A refusal for each such directory would bar drains on ordinary machines, where other users have them in `/tmp` and `/scratch`. Notes of local paths have not been tried.
