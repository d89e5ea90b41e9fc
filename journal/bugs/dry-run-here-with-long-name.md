# A dry run of `drain --here` fails for a long name

**Symptom.** The dry run exits 1 where the drain exits 0, if the name of the job has 90 characters.

**Cause.** A whole reason was compared with a mark's, which is cut at 249 bytes.

**Fix.** Both are cut alike.

**Cost.** None.

**Test.** `returns/dry-run-here-with-long-name`.

**Found by.** An independent tester (a model).
