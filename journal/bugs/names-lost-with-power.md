# A removal, rename or `chmod` that the first node had lost stayed undone

**Symptom.** They were made before a move, and the first node lost power before writing them out. The job ended with 0.

**Cause.** Only contents were checked against a disk that had gone back.

**Fix.** Whatever differs in a file with an earlier time of change is set again. In such a directory, a name of the user's that did not leave, and is older than the departure, is set aside.

**Cost.** A `NAME.before-ferry-ID` for each. A name stays if its directory has been changed again since the loss.

**Test.** `returns/names-lost-with-power`.

**Found by.** Generated sequences, written by an independent tester (a model).
