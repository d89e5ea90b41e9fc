# An old drain made ferry refuse steps after a node's failure

**Symptom.** A node was drained, served another run, and then failed. The step that collects results exited with 125.

**Cause.** Only `ferry recover --gone` cleared the note that the node had got its files back.

**Fix.** A launch with ranks on the node clears it too.

**Cost.** If the node goes after that, the next job names it and starts, as after any loss.

**Test.** `sites/old-drain-refuses-later-steps`.

**Found by.** An independent tester (a model).
