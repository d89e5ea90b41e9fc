# A staged file changed its inode number, if a wrapper had asked for it and then executed the model

**Symptom.** After `INODE=$(stat -c %i grid); exec ./model` and a drain, the model saw another number for `grid`.

**Cause.** The records of the ids that a process has seen, and the mark that [they are incomplete](forgotten-ids.md), are in its memory. An `exec` ends them.

**Fix.** A process that has any such record leaves a note before it executes a program. The rank's ids are then kept for all files where it works.

**Cost.** A rank behind `sh -c 'exec ...'` pays what one that has started a child pays: one more walk of its unshared local directories in the freeze, and a refusal above 250,000 files there.

**Test.** `limits/ids-before-exec`.

**Found by.** A tester of jobs under Slurm.
