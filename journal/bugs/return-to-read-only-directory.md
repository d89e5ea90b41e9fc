# A rank cannot return to its read-only directory (open)

**Symptom.** An ordinary user's rank wrote a local file, and set its directory to mode 555. After a drain, each move back was refused: the file could not be made there. The job ran on.

**Cause.** The directory stays on the first node with that mode, and the move does not open it up to stage the file.

**Fix.** None was tried. Removing that directory by hand should let the rank return.

**Cost.** None.

**Test.** `process/return-to-read-only-directory` failed until the end below.

**Ended.** A group that returns gets a store like anywhere else, and replaces nothing: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A tester of recent fixes.
