# `ferry stop` after Ctrl-Z hung, or left the launcher with a false report

**Symptom.** Soon after Ctrl-Z, `ferry stop` did not return for a minute. Given later, it succeeded, and the continued launcher
said only that nodes had been lost.

**Cause.** The command left the last output to a launcher that still counted as attached. If the command took the output, the
agents exited, and the old launcher found them gone.

**Fix.** `ferry stop` takes a suspended job over at once. A launcher that finds no agent after a suspension names that cause
first. It still exits with 125, as any launcher does that has been replaced.

**Cost.** None.

**Test.** `test_a_suspended_job_can_be_stopped_and_its_launcher_says_so`.

**Found by.** A tester of operations.
