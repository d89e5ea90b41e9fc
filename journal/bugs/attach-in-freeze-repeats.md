# Lines that were printed during a freeze came again

**Symptom.** One launcher printed 1,000 kept lines while their rank was frozen. A second replaced it, and printed them again after the move.

**Cause.** The output is packed when the freeze begins. The source went on sending it, and the receipts ended with the source's copy.

**Fix.** The source passes each receipt on to the destination, and repeats it until the move ends. The destination drops what has been written.

Sending nothing during a freeze was the other choice. It holds back lines for as long as the move takes, and loses them if the source dies.

**Cost.** A few small messages in a move during which output is acknowledged.

**Test.** `control/attach-in-freeze-repeats`.

**Found by.** An independent tester (a model).
