# A roll counts a later successor as done

**Symptom.** A node had had its turn. `ferry replace` then gave its place to another machine, and the roll was given again. It exited 0, and its command had never run for that machine.

**Cause.** A finished turn is recorded by place, and not by machine.

**Fix.** None has been tried. The turn would have to name the machine that came back.

**Cost.** None.

**Test.** `operator/roll-skips-later-successor`, an expected failure.

**Found by.** An independent tester (a model).
