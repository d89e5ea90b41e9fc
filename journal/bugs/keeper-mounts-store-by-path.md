# The privileged keeper mounted whatever had a store's path

**Symptom.** A colleague who owned a directory above a store could exchange it during a move, and so show the arriving ranks files of her choice.

**Cause.** The broker takes only paths, and nothing compared what it had mounted.

**Fix.** After each such mount, and before a rank runs, the agent looks through the rank's namespace. It must find the store's own inode, as the top of a mount that it has not seen before. A link to the true store is no top of a mount, so she cannot pass that by a second exchange.
The broker is unchanged, since each user's release talks to the one installed program.

**Cost.** Three system calls for each mount of a store.

**Test.** `privileged/colleague-exchanges-store`.

**Found by.** A developer (a model), by reading.
