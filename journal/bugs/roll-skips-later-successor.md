# A roll counts a later successor as done

**Symptom.** A node had had its turn. `ferry replace` then gave its place to another machine, and the roll was given again. It exited 0, and its command had never run for that machine.

**Cause.** A finished turn is recorded by place, and not by machine.

**Fix.** The turn names the generation of the machine that came back. A run has only one turn for each place, so if the successor comes during that run, it exits 1 and asks to be repeated.

**Cost.** One more field in the ledger.

**Test.** `operator/roll-skips-later-successor` and `test_a_machine_that_comes_during_the_roll_after_its_places_turn_gets_its_own`.

**Found by.** An independent tester (a model).
