# `--dry-run` overlooked the files of exited ranks

**Symptom.** Found by reading. The dry run said that a node can be drained, and the drain exited 1 because the node had the only copy of an
exited rank's file.

**Cause.** That check was part of the handover, which a dry run leaves out.

**Fix.** A dry run syncs those files and asks another node whether it sees them, as the handover does, and then ends the stream.

**Cost.** A dry run of a node with an exited rank syncs that rank's file systems.

**Test.** `limits/dry-run-with-exited-rank`.

**Found by.** A developer, by reading.
