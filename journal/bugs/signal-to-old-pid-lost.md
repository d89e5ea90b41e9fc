# A signal to a rank's old pid was lost

**Symptom.** `kill` succeeded, and the rank never got the signal. At most the move warned.

**Cause.** The source offered such signals only to the move's destination, which the rank may have left again. And it read them before it killed its copy,
which then confirmed and dropped signals for as long as the kernel took to free its memory. One child that ended at the destination also cost the others their signals.

**Fix.** The source asks where the rank is now, and sends them there. A host delivers them only in the epoch that they name, so they come once. The old copy frees its private memory before its signals are read.

A gap is left, from that read until the process is reaped. The kernel confirms a signal to a process that is ending, and keeps no trace of it. Shared and locked memory lengthen the gap.
The warning stays for a host that does not answer within the node timeout.

**Cost.** The messages for late signals have changed.

**Test.** `control/signal-to-old-pid-after-next-move` and `Trees.ACopyFreesItsMemoryBeforeItsLastSignalsAreRead`.

**Found by.** An independent tester (a model).
