# A named pipe between a rank's own processes refused the drain

**Symptom.** A program that wrote through a named pipe to its own shell command was refused five times out of five.

**Cause.** Every open named pipe was refused.

**Fix.** The state part `named-pipes` moves one, with its contents, if one process of the rank reads it, another only writes it, and no other process of the node has it open.
A removed one needs only both ends, and becomes a plain pipe. A reader that is its own only writer is still refused, since it waits for an outsider to open the name.

The name must travel, or be the same file at the destination. That was built in c5709584 and undone, since [a later writer hung](named-pipe-steered-from-outside.md). It is back with one more condition.
The writer must be the program itself, or have written something by `/proc/PID/io`, or have filled the pipe. A helper that only keeps the pipe open shows that the rank awaits an outsider. A pipe in a store or in `$FERRY_SCRATCH` needs no such sign, since no outsider can name it.

**What is left.** An outsider that first opens a pipe after the move waits, if the rank has a true writer too. `process/own-named-pipe-and-outsider` is that very history until the move, and must move.

**Cost.** A scan of the node's descriptors in each step of such a move. The image has a further section. An ordinary user does not see other users' processes.

**Test.** `process/own-named-pipe-in-scratch`, `process/named-pipe-feeds-program`, `process/own-named-pipe`, `home/own-named-pipe-comes-home`, `process/own-named-pipe-on-shared-disk` and `process/own-named-pipe-and-outsider`.

**Found by.** An independent tester (a model).
