# A handed-back node's files ended on another first node

**Symptom.** Both groups' files landed on one node, and the next run started a rank on an empty spare, with status 0.

**Cause.** The files got their names on their holder, which had a place of its own.

**Fix.** They are sent to a spare that has no others, which then takes the place.

**Cost.** One more transfer at the job's end. If that spare does not answer, the files stay on the holder.

**Test.** `sites/heir-is-a-first-node`.

**Found by.** An independent tester (a model).
