# A rank that waited in a broadcast filled its node with messages

**Symptom.** Rank 0 waited 5 s in `MPI_Bcast` while a third rank sent it records of 32 KiB. It took all but 64 MiB of the node, and the next allocation ended the job with 137.

**Cause.** A wait in a collective got quick reliefs, and those could take all free memory.

**Fix.** Messages of over 8 KiB get quick reliefs only up to about an eighth of the free memory.

**Cost.** [Flow control](../flow-control.md#data-stays-with-its-sender) has it.

**Test.** `messages/flood-takes-programs-memory`, and `BacklogTest.LongerMessagesLeaveMostOfTheNodeToTheProgramAtFirst`.

**Found by.** An independent tester (a model).
