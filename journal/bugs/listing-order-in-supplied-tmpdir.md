# A move changed the order of listings in the `TMPDIR` that ferry made

**Symptom.** After a drain, 300 of 302 names were in another place, with no warning.

**Cause.** That directory travelled as the scratch directory, which keeps no order.

**Fix.** ferry [makes no `TMPDIR`](../no-tmpdir.md).

**Cost.** See that entry.

**Test.** `home/listing-order-in-supplied-tmpdir`.

**Found by.** An independent tester (a model).
