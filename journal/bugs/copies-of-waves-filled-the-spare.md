# The waves of independent ranks filled the spare with copies

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** With `--independent-ranks`, three waves left three copies of the staged input, and the job's output then got `ENOSPC` on an equal disk.

**The cause.** Such ranks went without a gate, so each wave took a copy of all local files, and nothing counted their room.

**The fix.** All ranks whose local files travel go behind the gate, into one store. So independent ranks that the gate does not take, such as those with GPUs, now move with one commit.

**The tests** are `waves/copies-of-waves-fill-spare` and `FullNode.TakesWavesWithLocalFilesOnlyOnRequest`.
