# ferry stop waited for a suspended launcher

**Symptom.** `ferry attach` was suspended, and a drained first node was off. `ferry stop` settled the files itself, waited for 60 s, and then said that they were still going home.

**Cause.** It waited while any launcher on its host held its mark and a store was owed.

**Fix.** It does not wait for a launcher whose place it has taken.

**Cost.** None.

**Test.** `returns/stop-waits-for-suspended-launcher`.

**Found by.** An independent tester (a model).
