# An accumulate gave other bits after a move

**Symptom.** Origin and target had different rounding modes, and a sum changed when they parted.

**Cause.** A direct accumulate ran in the origin's floating-point mode, and an order in that of the target's thread. An operand
that was also the result differed likewise.

**Fix.** An accumulate of reals carries its origin's mode, and runs in it. It leaves the flags of the thread as they were. An
operand that overlaps the result is copied first.

**Cost.** An order uses a field that accumulates had left empty. Each accumulate of reals reads the mode three times.

**Test.** `mpi/accumulate-rounding-after-move`.

**Found by.** The reviews of 0432b01.
