# Two nodes' files landed on one borrowed machine

**Symptom.** One rank's result took the other's name, with status 0.

**Cause.** A machine was kept for its role only while a drain waited for it, though its role's files went there at the end.

**Fix.** It is always kept. Ranks that a deadline or `--to` sends there still get a machine for their own role.

**Cost.** Another node's drain borrows one more machine, while that one is empty.

**Test.** `audit/borrowed-machine-gets-others-files`, and `borrower_test.cpp`.

**Found by.** An independent tester (a model).
