# A lost store keeps its node on

**Symptom.** A roll or a drain by name says that a node must stay on for a store that a reboot has taken.

**Cause.** Since b3966bd8 [it goes by the record](drain-by-name-beside-waiting-store.md), where the store stays until `ferry recover --gone`.

**Fix.** None yet, and none was built. The drain would have to ask the holder. The message names `--gone`. The commit stays, since it ends a loss.

**Test.** `returns/lost-store-keeps-node-on`, which is expected to fail.

**Found by.** An independent tester (a model).
