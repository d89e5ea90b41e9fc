# Parted ranks saw different input

**Symptom.** All ranks had a local file open for reading, and a script appended to it between two waves. The ranks on the source saw the record and the moved one did not. The job ended with 0.

**Cause.** Reads pass the gate. A group was parted unless a rank wrote a file that another had open, but a program outside the job can write too.

**Fix.** A group in which two ranks have descriptors of one local file moves with one commit. Mappings do not count, since every rank maps the program.

**Cost.** Ranks that all keep their local input open never go in waves.

**Tests.** `waves/open-input-goes-back`, and `ClosedGate.PartsOnlyRanksThatShareNoOpenFile`.

**Found by.** An independent tester (a model).
