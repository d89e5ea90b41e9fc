# Results from a private directory went into another user's

**Symptom.** Another user renamed a directory of mode 700 on the first node, and made an own one of that name. The rank's results were put there.

**Cause.** Any directory could stand for one that had left under its name.

**Fix.** Another ordinary user's directory stands only for one that was open to the same people. Otherwise the group's gets a second name, with its own rights.

**Cost.** None.

**Test.** `returns/private-directory-swapped-at-home`.

**Found by.** An independent tester (a model).
