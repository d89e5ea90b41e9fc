# A machine that replaced a first node was treated as that node

**Symptom.** Its own files were removed and overwritten. The old node's were dropped where it had others of those names. Last week's result there gave 125.

**Cause.** It counted as the first node with a new agent.

**Fix.** It counts as a foreign node, whose files are its own. Both versions are kept.

**Cost.** A file that differs between the two machines leaves a `NAME.ferry-ID`.

**Test.** `sites/successor-has-another-version`, `successor-loses-its-own-files` and `successor-has-older-output`.

**Found by.** An independent tester (a model).
