# A standing agent repeated an old receipt

**Symptom.** Soon after a job's end, `ferry recover --gone` exited 0 and gave no file of a kept copy its name.

**Cause.** The agent still had the finished delivery in memory, and left its roots out of the search.

**Fix.** A later command's first question searches for those roots again, and a receipt from a node that it calls gone is dropped.

**Cost.** None.

**Test.** `returns/standing-agent-repeats-old-receipt`.

**Found by.** An independent tester (a model).
