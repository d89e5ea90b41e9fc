# A link in LD_LIBRARY_PATH hid another library, or barred a drain

**Symptom.** With a link from a shared directory to the node's disk, a helper loaded the spare's other version. With a link on that disk, a library that the rank had built there barred its move.

**Cause.** A path at which the loader had found nothing was compared only with its links in it.

**Fix.** Its real path is compared too, and only that one once a file is there.

**Cost.** None.

**Test.** `limits/library-behind-shared-link`, `limits/jit-behind-link`.

**Found by.** A tester of recent fixes.
