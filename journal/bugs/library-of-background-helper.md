# The libraries of a helper in the background were not compared

**Symptom.** After `system("./helper &")` and a move, the helper ran with the spare's other version of its library.

**Cause.** A process whose parent is the keeper was taken for the rank's first, which keeps its files mapped. An orphan has that parent too.

**Fix.** Every program notes its files.

**Cost.** A few system calls more when a rank starts; not measured.

**Test.** `limits/library-of-background-helper`.

**Found by.** A tester of recent fixes.
