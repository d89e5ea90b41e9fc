# A named pipe between a rank's own processes refused the drain

**Symptom.** A program that wrote through a named pipe to its own shell command was refused five times out of five.

**Cause.** Every open named pipe was refused.

**Fix.** The state part `named-pipes` moves one, with its contents, if one process of the rank reads it, another only writes it, and no other process of the node has it open. Its name must travel, or be the same file at the destination, where nobody may have it open.
A removed one needs only both ends, and becomes a plain pipe. A reader that is its own only writer is still refused, since it waits for an outsider to open the name.

**Cost.** A scan of the node's descriptors in each step of such a move. The image has a further section. An outsider that first opens the name after the move finds no reader, and an ordinary user does not see other users' processes.

**Test.** `process/own-named-pipe`, `home/own-named-pipe-comes-home`, `process/own-named-pipe-on-shared-disk` and `process/own-named-pipe-and-outsider`.

**Found by.** An independent tester (a model).
