# `ferry rejoin --replace` could not be repeated

**Symptom.** A boot script's second run exited with 2.

**Cause.** Only `ferry replace` looked whether the machine had the place already.

**Fix.** Both use that function.

**Cost.** None.

**Test.** `operator/rejoin-replace-given-twice`.

**Found by.** An independent tester (a model).
