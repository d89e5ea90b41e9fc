# A named pipe between a rank's own processes refused the drain

**Symptom.** A program that wrote through a named pipe to its own shell command was refused five times out of five.

**Cause.** Every open named pipe was refused.

**Fix.** The state part `named-pipes` moves one, with its contents, if one process of the rank reads it, another only writes it, and no other process of the node has it open. It must be in `$FERRY_SCRATCH`.
A removed one needs only both ends, and becomes a plain pipe. A reader that is its own only writer is still refused, since it waits for an outsider to open the name.

**Still open.** A pipe with any other name is refused. c5709584 moved those too, if the name travelled or was the same file at the destination. That part was undone, since [a later writer hung](named-pipe-steered-from-outside.md).

**Cost.** A scan of the node's descriptors in each step of such a move. The image has a further section. An ordinary user does not see other users' processes.

**Test.** `process/own-named-pipe-in-scratch`. These are expected to fail: `process/own-named-pipe`, `home/own-named-pipe-comes-home`, `process/own-named-pipe-on-shared-disk` and `process/own-named-pipe-and-outsider`.

**Found by.** An independent tester (a model).
