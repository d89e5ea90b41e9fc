# Input that is the same everywhere vanished at the second drain

**Symptom.** A moved rank ran `mv case case.running`, with `--same-everywhere case/input`. The next drain succeeded, and the input was gone. A spare that lacked the input was as silent.

**Cause.** The mount that shows the node's own input follows a rename. The next node made its mount at the old path, whose directory the copy no longer had.

**Fix.** The walk reports where it meets each mount's placeholder, and the next node shows its own input there. A rename between two passes repeats the move. One above an inner root is refused by name. For root, a mount that has followed a rename no longer counts as one that the rank has made. A drain warns if the destination lacks a declared path that the source has; it cannot refuse, since the option also names what the job does not use.

**Cost.** None.

**Test.** `home/same-everywhere-renamed`, `home/same-everywhere-follows-renames`, `home/same-everywhere-lacking`.

**Found by.** An independent tester (a model).
